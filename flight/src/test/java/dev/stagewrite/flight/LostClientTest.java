package dev.stagewrite.flight;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static dev.stagewrite.flight.FlightFixture.parsePort;
import static dev.stagewrite.flight.FlightFixture.runUpdate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.testing.ClusterFixture;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.Base64;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.flight.FlightCallHeaders;
import org.apache.arrow.flight.HeaderCallOption;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write commits only if its client is still connected when its rows are staged. */
class LostClientTest {

  @Test
  void writeOfALostServerIsOnlyStaged(@TempDir Path directory) throws Exception {
    try (FlightFixture fixture = new FlightFixture(directory)) {
      ClusterFixture cluster = fixture.getCluster();
      Coordinator active = cluster.startCoordinator();
      Coordinator standby = cluster.startCoordinator();
      try (Connection connection = DriverManager.getConnection(fixture.startServer(standby, 0))) {
        FutureTask<Long> write = startWrite(active, connection, "SELECT 1 AS id");
        JobKey key = active.getStatus().jobs().get(0).progress().key();

        fixture.disconnectServers();
        assertThatThrownBy(write::get).hasMessageContaining(key.jobId());
        cluster.startWorker(1);

        assertThat(active.followJob(key, progress -> {}).phase())
            .isEqualTo(JobProgress.Phase.STAGED);
        assertThat(cluster.getTable("shop/lost").findHead()).isEmpty();
      }
    }
  }

  @Test
  void writeOfAnInterruptedThreadIsAborted(@TempDir Path directory) throws Exception {
    try (FlightFixture fixture = new FlightFixture(directory)) {
      Coordinator active = fixture.getCluster().startCoordinator();
      try (Connection connection = DriverManager.getConnection(fixture.startServer(active, 0))) {
        FutureTask<Long> write = startWrite(active, connection, "SELECT 1 AS id");
        JobKey key = active.getStatus().jobs().get(0).progress().key();

        write.cancel(/* mayInterruptIfRunning= */ true);

        assertThatThrownBy(() -> active.followJob(key, progress -> {}))
            .hasMessageContaining("was aborted");
      }
    }
  }

  /** The coordinator cannot see that the client has gone, so it must not commit by itself. */
  @Test
  void writeOfAClientThatIsLostUnnoticedIsOnlyStaged(@TempDir Path directory) throws Exception {
    try (FlightFixture fixture = new FlightFixture(directory)) {
      ClusterFixture cluster = fixture.getCluster();
      Coordinator active = cluster.startCoordinator();
      String url = fixture.startServer(active, 0);
      try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
          Socket server = new Socket(proxy.getInetAddress(), parsePort(url))) {
        FutureTask<Socket> client =
            new FutureTask<>(
                () -> {
                  Socket accepted;
                  // A later connection must be refused, or the driver would wait for it.
                  try (proxy) {
                    accepted = proxy.accept();
                  }
                  startRelay(accepted, server);
                  startRelay(server, accepted);
                  return accepted;
                });
        new Thread(client).start();
        try (Connection connection =
            DriverManager.getConnection(
                url.replace(":" + parsePort(url), ":" + proxy.getLocalPort()))) {
          FutureTask<Long> write = startWrite(active, connection, "SELECT 1 AS id");
          JobKey key = active.getStatus().jobs().get(0).progress().key();

          client.get().close();
          assertThatThrownBy(write::get).hasMessageContaining(key.jobId() + "' published nothing");
          cluster.startWorker(1);

          assertThat(active.followJob(key, progress -> {}).phase())
              .isEqualTo(JobProgress.Phase.STAGED);
          assertThat(cluster.getTable("shop/lost").findHead()).isEmpty();
        }
      }
    }
  }

  /** Copies bytes until either socket fails, and leaves the other open. */
  private static void startRelay(Socket source, Socket target) {
    new Thread(new FutureTask<>(() -> source.getInputStream().transferTo(target.getOutputStream())))
        .start();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writeIsStagedAgainIfItsViewWasReplaced(boolean usesJdbc, @TempDir Path directory)
      throws Exception {
    try (FlightFixture fixture = new FlightFixture(directory)) {
      Coordinator active = fixture.getCluster().startCoordinator();
      String url = fixture.startServer(active, 0);
      try (Connection connection = DriverManager.getConnection(url);
          Connection other = DriverManager.getConnection(url);
          BufferAllocator allocator = new RootAllocator();
          FlightSqlClient client = FlightFixture.createFlightClient(allocator, url)) {
        runUpdate(other, "CREATE VIEW shop.v AS SELECT 1 AS id");
        String sql = "CREATE TABLE shop.copy AS FROM shop.v";
        FutureTask<Long> write =
            startWrite(
                active,
                () ->
                    usesJdbc
                        ? runUpdate(connection, sql)
                        : client.executeUpdate(sql, FlightFixture.TOKEN_OPTION));

        runUpdate(other, "CREATE OR REPLACE VIEW shop.v AS FROM range(5) AS r(id)");
        fixture.getCluster().startWorker(1);

        assertThat(write.get()).isEqualTo(5);
        assertThat(fixture.getCluster().getTable("shop/copy").loadHead().getCurrentVersion())
            .isEqualTo(1);
      }
    }
  }

  /** A job that the commit call planned could be published after {@code job abort} found none. */
  @Test
  void commitCallPlansNoJobAfterItsTableWasDropped(@TempDir Path directory) throws Exception {
    try (FlightFixture fixture = new FlightFixture(directory)) {
      String url = fixture.startServer(fixture.getCluster().startCoordinator(), 0);
      fixture.getCluster().startWorker(1);
      try (Connection other = DriverManager.getConnection(url);
          BufferAllocator allocator = new RootAllocator();
          FlightSqlClient client = FlightFixture.createFlightClient(allocator, url)) {
        runUpdate(other, "CREATE TABLE shop.ids AS SELECT 1 AS id");
        String sql = "INSERT INTO shop.ids VALUES (2)";
        sendEnvelope(client, "stage", sql);
        runUpdate(other, "DROP TABLE shop.ids");
        runUpdate(other, "CREATE TABLE shop.ids AS SELECT 3 AS id");

        assertThatThrownBy(() -> sendEnvelope(client, "commit", sql))
            .hasMessageContaining("was deleted");
        assertThat(FlightFixture.queryRows(other, "FROM shop.ids")).containsExactly("3");
      }
    }
  }

  private static void sendEnvelope(FlightSqlClient client, String step, String sql) {
    CallHeaders headers = new FlightCallHeaders();
    headers.insert("stagewrite-jdbc", "1");
    client.executeUpdate(
        String.join("\n", "script", step, Base64.getEncoder().encodeToString(sql.getBytes(UTF_8))),
        FlightFixture.TOKEN_OPTION,
        new HeaderCallOption(headers));
  }

  /** Returns once the write's job runs, which waits for a worker. */
  private static FutureTask<Long> startWrite(
      Coordinator active, Connection connection, String query) {
    return startWrite(active, () -> runUpdate(connection, "CREATE TABLE shop.lost AS " + query));
  }

  private static FutureTask<Long> startWrite(Coordinator active, Callable<Long> action) {
    FutureTask<Long> write = new FutureTask<>(action);
    new Thread(write).start();
    waitUntil(
        () ->
            active.getStatus().jobs().stream()
                .anyMatch(job -> job.progress().phase() == JobProgress.Phase.RUNNING));
    return write;
  }
}
