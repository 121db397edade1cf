package dev.stagewrite.flight;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.http.ServerSettings;
import dev.stagewrite.cluster.http.Sessions;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.cluster.process.SupervisedProcess;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.KeyManagerFactory;
import org.apache.arrow.flight.FlightServer;
import org.apache.arrow.flight.Location;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;

/** Serves Arrow Flight SQL on a coordinator, active or standby. It needs {@link #JVM_OPTION}. */
public final class FlightSqlServer implements AutoCloseable {
  /** Arrow reads the addresses of direct buffers. */
  public static final String JVM_OPTION = "--add-opens=java.base/java.nio=ALL-UNNAMED";

  /** Holds a statement of the maximum length, and as many characters of parameters. */
  private static final int REQUEST_LIMIT_BYTES = 16 << 20;

  private static final int HEADER_LIMIT_BYTES = 16 << 10;

  private final SupervisedProcess process;
  private final FlightServer server;

  /**
   * How the server runs statements.
   *
   * @param variables added to the environment of the query process
   * @param clientFactory returns a client of the active coordinator that has the given token
   * @param sizeLimitBytes the input size above which a query runs on the workers
   */
  public record Backend(
      Sessions sessions,
      CallableProcess.Limits limits,
      Map<String, String> variables,
      Function<String, CoordinatorClient> clientFactory,
      long sizeLimitBytes) {}

  /**
   * Listens on {@code port}, with the host and the TLS identity of {@code settings}. The query
   * process starts with the first query.
   */
  public FlightSqlServer(ServerSettings settings, int port, Backend backend) {
    process =
        new SupervisedProcess(
            "query",
            () -> new CallableProcess(QueryProcess.class, backend.limits(), backend.variables()));
    BufferAllocator allocator = new RootAllocator();
    Path certificate = settings.certificate();
    try {
      FlightServer.Builder builder =
          FlightServer.builder(
                  allocator,
                  Location.forGrpcInsecure(settings.host(), port),
                  new StatementProducer(
                      allocator,
                      new StatementExecutor(
                          process, backend.clientFactory(), backend.sizeLimitBytes())))
              .middleware(
                  ClientCall.KEY,
                  (info, headers, context) -> new ClientCall(backend.sessions(), headers))
              .maxInboundMessageSize(REQUEST_LIMIT_BYTES)
              .setMaxHeaderListSize(HEADER_LIMIT_BYTES)
              .backpressureThreshold((int) BatchEncoder.BATCH_SIZE_BYTES);
      if (certificate != null) {
        SslContext tls = createTlsContext(certificate, requireNonNull(settings.privateKey()));
        Consumer<NettyServerBuilder> enableTls = transport -> transport.sslContext(tls);
        builder.transportHint("grpc.builderConsumer", enableTls);
      }
      server = builder.build().start();
    } catch (IOException | IllegalArgumentException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE,
          "Cannot listen on "
              + settings.host()
              + ":"
              + port
              + ": "
              + requireNonNullElse(e.getCause(), e),
          e);
    }
  }

  /**
   * Parses the files as the HTTP port does. Arrow's {@code useTls} refuses a PKCS #1 key, which
   * Helm and cert-manager generate.
   */
  private static SslContext createTlsContext(Path certificate, Path privateKey) throws IOException {
    try {
      KeyManagerFactory keys =
          new PemKeyCertOptions()
              .setCertValue(Buffer.buffer(Files.readAllBytes(certificate)))
              .setKeyValue(Buffer.buffer(Files.readAllBytes(privateKey)))
              // It needs a Vertx only to read files.
              .getKeyManagerFactory(/* vertx= */ null);
      return GrpcSslContexts.configure(SslContextBuilder.forServer(keys)).build();
    } catch (Exception e) {
      throw new IOException(e);
    }
  }

  public int getPort() {
    return server.getPort();
  }

  /** Refuses new calls, and ends the running queries. Running writes continue as jobs. */
  @Override
  public void close() {
    server.shutdown();
    process.close();
  }
}
