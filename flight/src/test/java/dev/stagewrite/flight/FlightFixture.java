package dev.stagewrite.flight;

import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.http.ClusterAccess;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.http.ServerSettings;
import dev.stagewrite.cluster.http.Sessions;
import dev.stagewrite.cluster.http.UserDirectory;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.table.Environment;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.auth2.BearerCredentialWriter;
import org.apache.arrow.flight.grpc.CredentialCallOption;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.memory.BufferAllocator;

/** A cluster in this process whose coordinators serve Flight SQL. */
final class FlightFixture implements AutoCloseable {
  static final CallOption TOKEN_OPTION =
      new CredentialCallOption(new BearerCredentialWriter(ClusterFixture.TOKEN));

  private final ClusterFixture cluster;
  private final List<FlightSqlServer> servers = new ArrayList<>();

  private volatile boolean isDisconnected;

  FlightFixture(Path directory) {
    cluster = new ClusterFixture(directory);
  }

  ClusterFixture getCluster() {
    return cluster;
  }

  /** Returns the JDBC URL of a new server of {@code coordinator}, without a credential. */
  String startServer(
      Coordinator coordinator,
      long sizeLimitBytes,
      UserDirectory users,
      Path certificate,
      Path privateKey) {
    ServerSettings settings =
        new ServerSettings(
            "127.0.0.1",
            0,
            ClusterFixture.TOKEN,
            ClusterFixture.READ_TOKEN,
            certificate,
            privateKey);
    coordinator.setRightsCheck(users::grantsRights);
    FlightSqlServer server =
        new FlightSqlServer(
            settings,
            0,
            new FlightSqlServer.Backend(
                new Sessions(coordinator, settings, users),
                new CallableProcess.Limits(2L << 30, Duration.ofMinutes(5)),
                Map.of(Environment.WAREHOUSE_VARIABLE, cluster.getWarehouse().uri()),
                this::createClient,
                sizeLimitBytes));
    servers.add(server);
    return "jdbc:stagewrite://127.0.0.1:"
        + server.getPort()
        + "/?useEncryption="
        + (certificate != null);
  }

  /** Fails every later call of a server to another coordinator, as the server's end would. */
  void disconnectServers() {
    isDisconnected = true;
  }

  private CoordinatorClient createClient(String token) {
    if (isDisconnected) {
      throw new IllegalStateException("The server has ended");
    }
    return new CoordinatorClient(
        new ClusterAccess(List.copyOf(cluster.getEndpoints()), token, null));
  }

  /** Returns the URL of a new server, with the administrator's token. */
  String startServer(Coordinator coordinator, long sizeLimitBytes) {
    return startServer(coordinator, sizeLimitBytes, UserDirectory.EMPTY, null, null)
        + "&token="
        + ClusterFixture.TOKEN;
  }

  static int parsePort(String url) {
    return URI.create(url.substring("jdbc:".length())).getPort();
  }

  /** Returns Arrow's own client of the server with the JDBC {@code url}. */
  static FlightSqlClient createFlightClient(BufferAllocator allocator, String url) {
    return new FlightSqlClient(
        FlightClient.builder(allocator, Location.forGrpcInsecure("127.0.0.1", parsePort(url)))
            .build());
  }

  static long runUpdate(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeLargeUpdate(sql);
    }
  }

  static List<String> queryRows(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return readRows(statement.executeQuery(sql));
    }
  }

  /** Returns each row as the text of {@code columns}, or of all columns, separated by bars. */
  static List<String> readRows(ResultSet result, String... columns) throws SQLException {
    try (result) {
      List<String> rows = new ArrayList<>();
      int columnCount =
          columns.length == 0 ? result.getMetaData().getColumnCount() : columns.length;
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int index = 0; index < columnCount; index++) {
          row.add(
              result.getString(
                  columns.length == 0 ? index + 1 : result.findColumn(columns[index])));
        }
        rows.add(row.toString());
      }
      return rows;
    }
  }

  @Override
  public void close() throws Exception {
    servers.forEach(FlightSqlServer::close);
    cluster.close();
  }
}
