package dev.stagewrite.cluster.worker;

import dev.stagewrite.cluster.concurrent.FatalErrors;
import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.process.ParentConnection;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.exchange.ExchangeSettings;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.NativeLibraries;
import dev.stagewrite.query.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** The entry point of a worker's child process, which runs a {@link LocalExecutor}. */
final class EngineProcess {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

  private EngineProcess() {}

  static List<String> toArguments(WorkerSettings settings, @Nullable ExchangeSettings exchange) {
    return List.of(
        settings.name(),
        String.valueOf(settings.slotCount()),
        String.valueOf(settings.slotMemoryBytes()),
        exchange == null ? "" : Json.MAPPER.valueToTree(exchange).toString());
  }

  /** Takes the scratch directory, then the result of {@link #toArguments}. */
  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(FatalErrors::handleFailure);
    NativeLibraries.startLoading();
    WorkerSettings settings =
        new WorkerSettings(
            arguments[1],
            Integer.parseInt(arguments[2]),
            Path.of(arguments[0]),
            Long.parseLong(arguments[3]));
    Environment environment = Environment.fromVariables(System.getenv());
    if (!arguments[4].isEmpty()) {
      environment =
          environment.withExchange(
              ExchangeStorage.fromVariables(
                  Json.MAPPER.readValue(arguments[4], ExchangeSettings.class), System.getenv()));
    }
    LocalExecutor executor =
        new LocalExecutor(environment, settings, ParentConnection::sendMessage);
    ThreadPools.scheduleRepeatedly(
        Executors.newSingleThreadScheduledExecutor(
            Parallelism.createThreadFactory("stagewrite-heartbeat")),
        HEARTBEAT_INTERVAL,
        () -> ParentConnection.sendMessage(AttemptExecutor.Event.of(executor.getUsage())));
    executor.startEngines();
    WarmUp warmUp = new WarmUp(settings.scratchRoot());
    warmUp.startExecution();
    ParentConnection.receiveMessages(
        CoordinatorMessage.class,
        message -> {
          if (!message.assignments().isEmpty()) {
            warmUp.stopSamples();
          }
          executor.applyMessage(message);
        });
  }
}
