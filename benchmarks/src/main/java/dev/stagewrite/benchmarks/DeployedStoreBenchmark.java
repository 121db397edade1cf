package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.store.StoreLoad;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.storage.S3ObjectStore;
import dev.stagewrite.core.storage.S3Settings;
import dev.stagewrite.store.backend.CachePolicy;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Writes and then reads objects in the store that the environment variables name, and leaves them
 * there. Processes on several machines with the same {@code --start-time} run each phase together,
 * so their rates add up.
 */
@Command(name = "deployed-store", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class DeployedStoreBenchmark implements Callable<Integer> {
  /** The time after each phase in which its last requests end. */
  private static final int DRAIN_SECONDS = 2;

  @Option(names = "--size", description = "The bytes of each object.")
  private int sizeBytes = 1024;

  @Option(names = "--threads", description = "The concurrent requests.")
  private int threadCount = 64;

  @Option(names = "--seconds", description = "The duration of each phase.")
  private int seconds = 5;

  @Option(names = "--cache", description = "The hint on the objects: BYPASS or KEEP.")
  private CachePolicy cachePolicy = CachePolicy.KEEP;

  @Option(names = "--runs", description = "The runs, each of a write phase and a read phase.")
  private int runCount = 3;

  @Option(names = "--start-time", description = "The start of the first phase, in Unix seconds.")
  private long nextPhaseSecond = Instant.now().getEpochSecond();

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DeployedStoreBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    try (S3ObjectStore client = new S3ObjectStore(S3Settings.fromVariables(System.getenv()))) {
      StoreLoad load = new StoreLoad(client, threadCount, Duration.ofSeconds(seconds));
      for (int run = 1; run <= runCount; run++) {
        System.out.println(
            "run="
                + run
                + " "
                + load.measureObjects(sizeBytes, cachePolicy, this::waitForNextPhase));
      }
    }
    return 0;
  }

  private void waitForNextPhase() {
    Sleeper.SYSTEM.sleep(
        Duration.ofMillis(Math.max(0, 1000 * nextPhaseSecond - System.currentTimeMillis())));
    nextPhaseSecond += seconds + DRAIN_SECONDS;
  }
}
