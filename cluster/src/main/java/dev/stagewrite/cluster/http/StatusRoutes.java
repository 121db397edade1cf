package dev.stagewrite.cluster.http;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.catalog.CoalescingReader;
import dev.stagewrite.cluster.catalog.TableCatalog;
import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.UserRights;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The status page: static files, and the JSON documents that its script renders. */
final class StatusRoutes {
  /** Below the timeout of the page's script. */
  private static final Duration FORWARDED_TIMEOUT = Duration.ofSeconds(8);

  private static final int PROFILE_THREAD_COUNT = 64;
  private static final int PROFILE_READER_LIMIT = 1000;

  private record ProfileKey(JobKey job, @Nullable UserRights rights) {}

  /** The pages of one job share a thread, so that a hung catalog blocks no other request. */
  private final LoadingCache<ProfileKey, CoalescingReader<JobProfile>> profileReaders;

  private final Coordinator coordinator;
  private final TableCatalog catalog;
  private final RequestForwarder forwarder;

  StatusRoutes(Coordinator coordinator, TableCatalog catalog, RequestForwarder forwarder) {
    this.forwarder = forwarder;
    this.coordinator = coordinator;
    this.catalog = catalog;
    Executor threads = ThreadPools.createBoundedExecutor("stagewrite-page", PROFILE_THREAD_COUNT);
    this.profileReaders =
        Caffeine.newBuilder()
            .maximumSize(PROFILE_READER_LIMIT)
            .build(
                key ->
                    new CoalescingReader<>(
                        () -> coordinator.openSession(key.rights()).getProfile(key.job()),
                        threads));
  }

  void addRoutes(NodeServer server) {
    addFile(server, "/", "status.html", "text/html");
    addFile(server, "/status.css", "status.css", "text/css");
    addFile(server, "/job", "job.html", "text/html");
    for (String name : List.of("common.js", "status.js", "job.js")) {
      addFile(server, "/" + name, name, "text/javascript");
    }
    server
        .addGetRoute(RouteRight.OBSERVE, "/job.json")
        .handler(this::forwardToActive)
        .handler(this::sendProfile);
    server.addGetRoute(RouteRight.OBSERVE, "/active-status.json").handler(this::forwardToActive);
    server
        .addRoute(
            RouteRight.OBSERVE,
            route -> route.method(HttpMethod.GET).pathRegex("/(active-)?status\\.json"))
        .blockingHandler(
            context ->
                NodeServer.sendJson(
                    context,
                    200,
                    SqlRedactor.redactResponse(
                        context,
                        coordinator
                            .openSession(Authenticator.getCaller(context).rights())
                            .readStatus())),
            false);
    server
        .addGetRoute(RouteRight.OBSERVE, "/history.json")
        .handler(
            context ->
                Future.succeededFuture(context.request().getParam("table", ""))
                    .map(Location::parse)
                    .compose(
                        table ->
                            Future.fromCompletionStage(
                                catalog
                                    .withRights(Authenticator.getCaller(context).rights())
                                    .readHistory(table)))
                    .onSuccess(
                        versions -> NodeServer.sendJson(context, 200, Map.of("versions", versions)))
                    .onFailure(thrown -> NodeServer.sendFailure(context, thrown)));
  }

  private void forwardToActive(RoutingContext context) {
    if (forwarder.shouldForward(context)) {
      forwarder.forwardRequest(
          context, new byte[0], requireNonNull(coordinator.getActiveName()), FORWARDED_TIMEOUT);
    } else {
      context.next();
    }
  }

  private void sendProfile(RoutingContext context) {
    Future.succeededFuture(context.request())
        .map(
            request ->
                new JobKey(
                    Location.parse(request.getParam("table", "")), request.getParam("jobId", "")))
        .compose(
            key ->
                Future.fromCompletionStage(
                    profileReaders
                        .get(new ProfileKey(key, Authenticator.getCaller(context).rights()))
                        .readValue()))
        .onSuccess(
            profile ->
                NodeServer.sendJson(context, 200, SqlRedactor.redactResponse(context, profile)))
        .onFailure(thrown -> NodeServer.sendFailure(context, thrown));
  }

  private static void addFile(
      NodeServer server, String path, String resourceName, String mediaType) {
    try (InputStream input =
        requireNonNull(StatusRoutes.class.getResourceAsStream(resourceName), resourceName)) {
      byte[] content = input.readAllBytes();
      server
          .addGetRoute(RouteRight.OBSERVE, path)
          .handler(
              context ->
                  context
                      .response()
                      .putHeader("Content-Type", mediaType + "; charset=utf-8")
                      .putHeader(
                          "Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
                      .putHeader("X-Content-Type-Options", "nosniff")
                      .end(Buffer.buffer(content)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
