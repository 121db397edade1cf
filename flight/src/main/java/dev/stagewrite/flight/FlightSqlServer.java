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
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;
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
        builder
            .location(Location.forGrpcTls(settings.host(), port))
            .useTls(certificate.toFile(), requireNonNull(settings.privateKey()).toFile());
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
