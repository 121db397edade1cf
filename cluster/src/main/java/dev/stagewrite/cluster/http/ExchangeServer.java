package dev.stagewrite.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.exchange.ExchangeCleaner;
import dev.stagewrite.cluster.exchange.StageRetentions;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.exchange.AdoptionRequest;
import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.core.exchange.ExchangeMode;
import dev.stagewrite.core.exchange.ExchangeSettings;
import dev.stagewrite.core.exchange.ExchangeSignature;
import dev.stagewrite.core.exchange.FileRange;
import dev.stagewrite.core.exchange.ObjectAdopter;
import dev.stagewrite.core.exchange.WorkerAddress;
import dev.stagewrite.core.maintenance.ExchangeEvictor;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.ScratchDirectory;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Owns a worker's exchange directory and serves ranges of its files to other workers. It has its
 * own event loops, so a slow disk delays no heartbeat, and it outlives the worker's engine
 * processes.
 */
public final class ExchangeServer implements AutoCloseable {

  private static final int EVENT_LOOP_COUNT = 4;
  private static final int ACCEPT_BACKLOG = 4096;
  private static final int IDLE_TIMEOUT_SECONDS = 120;
  private static final int ADOPTION_CONCURRENCY = 4;

  private final ServerSettings settings;
  private final ScratchDirectory scratch;
  private final ExchangeDirectory directory;
  private final Vertx vertx;
  private final WorkerAddress address;
  private final StageRetentions retentions = new StageRetentions();
  private final ExchangeCleaner cleaner;
  private final ExecutorService adoptionThreads =
      Executors.newFixedThreadPool(
          ADOPTION_CONCURRENCY, Parallelism.createThreadFactory("stagewrite-adopter"));
  private final ObjectAdopter adopter;

  /**
   * Returns once the port is bound.
   *
   * @param advertisedHost the name or address at which other workers reach this one
   */
  public ExchangeServer(
      Environment environment, ServerSettings settings, String advertisedHost, Path scratchRoot) {
    this.settings = settings;
    scratch = new ScratchDirectory(scratchRoot);
    directory = new ExchangeDirectory(scratch.getPath());
    vertx =
        Vertx.vertx(
            new VertxOptions()
                .setEventLoopPoolSize(EVENT_LOOP_COUNT)
                .setUseDaemonThread(true)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
    try {
      address =
          new WorkerAddress(
              settings.certificate() != null,
              advertisedHost,
              bindPort(),
              Integer.toHexString(environment.random().nextInt()));
    } catch (RuntimeException e) {
      vertx.close().await();
      scratch.close();
      throw e;
    }
    ExchangeEvictor evictor = new ExchangeEvictor(environment, directory);
    adopter =
        new ObjectAdopter(
            environment.store(),
            directory,
            address,
            owner -> evictor.getStageLayout(owner).getExchangePrefix(),
            adoptionThreads,
            System::nanoTime);
    cleaner = new ExchangeCleaner(environment, directory, address, retentions, adopter);
  }

  /** Returns what a process of this worker needs to store its exchange data in {@code mode}. */
  public ExchangeSettings toSettings(ExchangeMode mode) {
    return new ExchangeSettings(mode, directory.getRoot().toString(), address);
  }

  public ExchangeDirectory getDirectory() {
    return directory;
  }

  /** Returns what the worker must keep current, so that this server need not poll the store. */
  public StageRetentions getRetentions() {
    return retentions;
  }

  private int bindPort() {
    HttpServerOptions options =
        new HttpServerOptions()
            .setAcceptBacklog(ACCEPT_BACKLOG)
            .setMaxInitialLineLength(FileRange.MAXIMUM_REQUEST_LINE_LENGTH)
            .setIdleTimeout(IDLE_TIMEOUT_SECONDS);
    return HttpListener.bindPort(vertx, settings, options, EVENT_LOOP_COUNT, this::serveRequest);
  }

  private void serveRequest(HttpServerRequest request) {
    // A reader resets its connection to cancel a request, which is no error of this worker.
    request.connection().exceptionHandler(failure -> {});
    String path = String.valueOf(request.path());
    if (!isAuthorized(path, String.valueOf(request.getHeader("Authorization")))) {
      request.response().setStatusCode(403).end();
      return;
    }
    if (AdoptionRequest.matchesPath(path)) {
      request
          .body()
          .map(body -> answerAdoption(path, body.getBytes()))
          .onSuccess(request.response()::end)
          .onFailure(failure -> request.response().setStatusCode(400).end());
      return;
    }
    List<FileRange> ranges = FileRange.parseRequestPath(path);
    if (ranges.isEmpty()) {
      request.response().setStatusCode(400).end();
    } else {
      new RangeSender(directory, request).sendRanges(ranges);
    }
  }

  private Buffer answerAdoption(String path, byte[] body) {
    if (!path.equals(AdoptionRequest.formatPath(body))) {
      throw new IllegalArgumentException("path=" + path + " does not have the hash of the body");
    }
    return Buffer.buffer(
        Json.encodeValue(adopter.adoptObjects(Json.decodeValue(body, AdoptionRequest.class))));
  }

  private boolean isAuthorized(String path, String authorization) {
    return Stream.of(settings.token(), settings.secondaryToken())
        .filter(Objects::nonNull)
        .anyMatch(
            token ->
                MessageDigest.isEqual(
                    ExchangeSignature.signPath(token, path).getBytes(UTF_8),
                    authorization.getBytes(UTF_8)));
  }

  @Override
  public void close() {
    cleaner.close();
    vertx.close().await();
    adoptionThreads.shutdownNow();
    scratch.close();
  }
}
