package dev.stagewrite.cli.node;

import dev.stagewrite.cli.common.LimitOptions;
import dev.stagewrite.cli.common.Units;
import dev.stagewrite.cluster.catalog.TableCatalog;
import dev.stagewrite.cluster.concurrent.SystemTaskRunner;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.coordinator.CoordinatorSettings;
import dev.stagewrite.cluster.http.CatalogWarmUp;
import dev.stagewrite.cluster.http.ClusterAccess;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.http.CoordinatorServer;
import dev.stagewrite.cluster.http.ServerSettings;
import dev.stagewrite.cluster.http.Sessions;
import dev.stagewrite.cluster.http.TableOperations;
import dev.stagewrite.cluster.http.UserDirectory;
import dev.stagewrite.cluster.maintenance.MaintenanceLoop;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStores;
import dev.stagewrite.core.storage.WarehouseLocations;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.NativeLibraries;
import dev.stagewrite.flight.FlightSqlServer;
import dev.stagewrite.query.inspect.InspectionCluster;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one coordinator. */
@Command(
    name = "coordinator",
    description = {
      "Runs one coordinator, with the REST catalog and the status page.",
      "Of the coordinators that share --state, one is active and the others are standbys."
    },
    footer = {
      "%nExample:",
      "  STAGEWRITE_TOKEN=secret stagewrite coordinator --host 0.0.0.0 --port 8100"
    })
public final class CoordinatorCommand implements Callable<Integer> {
  @Mixin private ListenOptions listen;

  @Option(names = "--port", paramLabel = "PORT", description = "The HTTP port (default 8100).")
  private int port = 8100;

  @Option(
      names = "--sql-port",
      paramLabel = "PORT",
      description = "The port of Arrow Flight SQL, for JDBC and ADBC clients (default: none).")
  private @Nullable Integer sqlPort;

  @Option(
      names = "--state",
      paramLabel = "LOCATION",
      description = "Holds the lease and the job registry (default s3://warehouse/_cluster).")
  private String state = "s3://warehouse/_cluster";

  @Option(
      names = "--warehouse",
      paramLabel = "LOCATION",
      description =
          "The tables that SQL names and the REST catalog serves (default STAGEWRITE_WAREHOUSE, or s3://warehouse).")
  private String warehouse =
      System.getenv().getOrDefault(Environment.WAREHOUSE_VARIABLE, "s3://warehouse");

  @Option(
      names = "--planning-memory",
      paramLabel = "SIZE",
      description = "The memory limit of the process that plans queries (default 8GB).")
  private String planningMemory = "8GB";

  @Option(
      names = "--planning-timeout",
      paramLabel = "DURATION",
      description = "How long planning one query may take (default 30m).")
  private String planningTimeout = "30m";

  @Option(
      names = "--users",
      paramLabel = "FILE",
      description =
          "Named users, with the hashes of their tokens and the prefixes that they may read and write.")
  private @Nullable Path usersFile;

  @Mixin private LimitOptions defaultLimits;

  /** For the launcher's training run, which must load every class in one JVM. */
  @Option(names = "--in-process", hidden = true)
  private boolean isInProcess;

  @Override
  public Integer call() throws InterruptedException {
    ServerSettings settings = listen.toSettings(port);
    NativeLibraries.startLoadingSnappy();
    Map<String, String> defaultVariables =
        new HashMap<>(listen.getDefaultVariables(Location.parse(warehouse)));
    defaultVariables.put(Environment.WAREHOUSE_VARIABLE, Location.parse(warehouse).uri());
    Environment environment = ListenOptions.createEnvironment(defaultVariables);
    WarehouseLocations.checkBucketRoot(environment.store(), warehouse);
    CoordinatorSettings coordinatorSettings =
        new CoordinatorSettings(
            ObjectStores.createUnrestrictedStore(System.getenv()),
            Location.parse(state),
            listen.getNodeName(port),
            defaultLimits.toLimits());
    UserDirectory users = UserDirectory.EMPTY;
    if (usersFile != null) {
      users = UserDirectory.readFile(usersFile, Location.parse(warehouse), Location.parse(state));
      users.startReloading(SystemTaskRunner.INSTANCE);
    }
    CallableProcess.Limits planningLimits =
        new CallableProcess.Limits(
            Units.parseSize("--planning-memory", planningMemory),
            Units.parseDuration("--planning-timeout", planningTimeout));
    Coordinator coordinator =
        isInProcess
            ? new Coordinator(environment, coordinatorSettings)
            : new Coordinator(environment, coordinatorSettings, planningLimits, defaultVariables);
    Runnable stopSqlServer =
        startSqlServer(
            settings, new Sessions(coordinator, settings, users), planningLimits, defaultVariables);
    TableCatalog catalog = new TableCatalog(environment, Location.parse(warehouse));
    environment.parallelism().executor().execute(() -> CatalogWarmUp.sendRequests(catalog));
    CoordinatorServer server =
        new CoordinatorServer(
            coordinator,
            catalog,
            new TableOperations(environment, planningLimits, defaultVariables),
            settings,
            users,
            ClusterAccess.findTrustedCertificates(System.getenv()));
    LoggerFactory.getLogger(CoordinatorCommand.class)
        .info("Listening on {}:{}", settings.host(), server.getPort());
    if (System.getenv(ObjectStores.ALLOWED_LOCATIONS_VARIABLE) == null) {
      LoggerFactory.getLogger(CoordinatorCommand.class)
          .info(
              "{} is not set, so jobs can access {}",
              ObjectStores.ALLOWED_LOCATIONS_VARIABLE,
              defaultVariables.getOrDefault(
                  ObjectStores.ALLOWED_LOCATIONS_VARIABLE, "every location that this node can"));
    }
    coordinator.startElection();
    new MaintenanceLoop(environment, coordinator, catalog, usersFile != null)
        .startRounds(SystemTaskRunner.INSTANCE);
    ListenOptions.runUntilTerminated(
        () -> {
          stopSqlServer.run();
          coordinator.close();
          server.close();
        });
    return 0;
  }

  /** Returns the action that stops the server. Without --sql-port, no class of Arrow is loaded. */
  private Runnable startSqlServer(
      ServerSettings settings,
      Sessions sessions,
      CallableProcess.Limits limits,
      Map<String, String> variables) {
    if (sqlPort == null) {
      return () -> {};
    }
    if (sqlPort < 0 || sqlPort > 65_535) {
      throw StagewriteException.ofInvalidInput(
          "--sql-port %d must be between 0 and 65535", sqlPort);
    }
    // As a standby, this coordinator forwards its own requests to the active one.
    URI endpoint =
        URI.create(
            (settings.certificate() == null ? "http://" : "https://") + listen.getNodeName(port));
    Path trustedCertificates = ClusterAccess.findTrustedCertificates(System.getenv());
    FlightSqlServer server =
        new FlightSqlServer(
            settings,
            sqlPort,
            new FlightSqlServer.Backend(
                sessions,
                limits,
                variables,
                token ->
                    new CoordinatorClient(
                        new ClusterAccess(List.of(endpoint), token, trustedCertificates)),
                InspectionCluster.MINIMUM_SIZE_BYTES));
    LoggerFactory.getLogger(CoordinatorCommand.class)
        .info("Serving Flight SQL on {}:{}", settings.host(), server.getPort());
    return server::close;
  }
}
