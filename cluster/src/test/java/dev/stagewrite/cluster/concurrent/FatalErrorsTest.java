package dev.stagewrite.cluster.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.process.ChildProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FatalErrorsTest {
  /** Exits with code 0 if a repeating task runs again after its failure. */
  static final class FailingNode {
    public static void main(String[] arguments) throws InterruptedException {
      Thread.setDefaultUncaughtExceptionHandler(FatalErrors::handleFailure);
      CountDownLatch runs = new CountDownLatch(2);
      ThreadPools.scheduleRepeatedly(
          Executors.newSingleThreadScheduledExecutor(),
          Duration.ofMillis(1),
          () -> {
            runs.countDown();
            switch (arguments[1]) {
              case "memory" -> throw new OutOfMemoryError("injected");
              case "stack" -> throw new StackOverflowError("injected");
              default -> throw new IllegalStateException("injected");
            }
          });
      runs.await();
      System.exit(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"memory, 1", "stack, 0", "exception, 0"})
  void exitsOnlyAfterFatalError(String failureKind, int expectedExitCode, @TempDir Path directory) {
    CompletableFuture<String> exit = new CompletableFuture<>();
    ChildProcess process =
        new ChildProcess(
            List.of(),
            Map.of(),
            FailingNode.class,
            List.of(failureKind),
            directory,
            String.class,
            message -> {},
            exit::complete);
    try {
      assertThat(exit.join()).startsWith("exitCode=" + expectedExitCode);
    } finally {
      process.close();
    }
  }
}
