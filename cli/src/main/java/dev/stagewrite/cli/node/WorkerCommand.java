package dev.stagewrite.cli.node;

import dev.stagewrite.cli.common.Units;
import dev.stagewrite.cluster.http.ClusterAccess;
import dev.stagewrite.cluster.http.ExchangeServer;
import dev.stagewrite.cluster.http.ServerSettings;
import dev.stagewrite.cluster.http.WorkerServer;
import dev.stagewrite.cluster.worker.EvictionReporter;
import dev.stagewrite.cluster.worker.Worker;
import dev.stagewrite.cluster.worker.WorkerDrain;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.ExchangeMode;
import dev.stagewrite.core.exchange.ExchangeSettings;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.maintenance.ExchangeEvictor;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.ScratchDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one worker. */
@Command(
    name = "worker",
    description = {
      "Runs one worker for the coordinators in STAGEWRITE_COORDINATORS.",
      "On SIGTERM it gives back the batches that it has not started, finishes the others, and uploads its exchange data."
    },
    footer = {
      "%nExample:",
      "  export STAGEWRITE_COORDINATORS=http://first:8100,http://second:8100",
      "  STAGEWRITE_TOKEN=secret stagewrite worker --directory /scratch --port 8200"
    })
public final class WorkerCommand implements Callable<Integer> {
  @Mixin private ListenOptions listen;
  @Mixin private ExchangeOptions exchangeOptions;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The port for health and metrics (default: a free one).")
  private int port;

  @Option(
      names = "--slots",
      paramLabel = "COUNT",
      description =
          "Batches that compute at one time (default: one for each core and GB of memory).")
  private int slotCount = WorkerSettings.getDefaultSlotCount();

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "The parent of the scratch directory (default: the temporary directory).")
  private Path directory = ScratchDirectory.getDefaultRoot();

  @Option(
      names = "--slot-memory",
      paramLabel = "SIZE",
      description =
          "Engine memory of one slot (default: up to half of the machine's, divided by the slots plus one).")
  private @Nullable String slotMemory;

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      description =
          "How long running batches, or any one upload, may take after SIGTERM (default 25s).")
  private String drainTimeout = "25s";

  /** For the launcher's training run, which must load every class in one JVM. */
  @Option(names = "--in-process", hidden = true)
  private boolean isInProcess;

  @Override
  public Integer call() throws InterruptedException {
    ClusterAccess access =
        ClusterAccess.fromVariables(System.getenv())
            .orElseThrow(
                () ->
                    StagewriteException.ofInvalidInput(
                        "The environment variable STAGEWRITE_COORDINATORS must be set"));
    ServerSettings serverSettings = listen.toSettings(port);
    Duration timeout = Units.parseDuration("--drain-timeout", drainTimeout);
    String name = listen.getNodeName(port);
    WorkerSettings settings =
        slotMemory == null
            ? WorkerSettings.of(name, slotCount, directory)
            : new WorkerSettings(
                name, slotCount, directory, Units.parseSize("--slot-memory", slotMemory));
    Map<String, String> defaultVariables = listen.getDefaultVariables(null);
    Environment environment = ListenOptions.createEnvironment(defaultVariables);
    ExchangeMode mode = exchangeOptions.chooseMode(serverSettings, access);
    ExchangeServer exchangeServer =
        new ExchangeServer(
            environment,
            listen.toSettings(exchangeOptions.getPort()),
            listen
                .findAdvertisedHost()
                .orElseGet(() -> ExchangeOptions.deriveHost(serverSettings, access)),
            directory);
    ExchangeSettings exchange = exchangeServer.toSettings(mode);
    Worker worker =
        isInProcess
            ? new Worker(
                environment.withExchange(ExchangeStorage.fromVariables(exchange, System.getenv())),
                settings)
            : new Worker(settings, exchange, defaultVariables);
    worker.forwardRetentions(exchangeServer.getRetentions());
    WorkerServer server = new WorkerServer(worker, access, serverSettings);
    EvictionReporter evictions = new EvictionReporter(worker, exchangeServer.getDirectory());
    LoggerFactory.getLogger(WorkerCommand.class)
        .info(
            "Listening on {}:{} with slotCount={}",
            serverSettings.host(),
            server.getPort(),
            slotCount);
    ListenOptions.runUntilTerminated(
        () -> {
          evictions.close();
          new WorkerDrain(worker, new ExchangeEvictor(environment, exchangeServer.getDirectory()))
              .drainWorker(timeout);
          server.close();
          worker.close();
          exchangeServer.close();
        });
    return 0;
  }
}
