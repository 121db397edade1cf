package dev.stagewrite.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.chunk.EventLoops;
import io.vertx.core.Context;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class StoreCommandTest {
  /** Starts a node and then a task that throws. Exits with code 0 if the node survives. */
  static final class FailingNode {
    public static void main(String[] arguments) throws InterruptedException {
      Thread node =
          new Thread(
              () ->
                  new CommandLine(new StoreCommand())
                      .execute("--directory", arguments[0], "--port", "0"));
      node.start();
      while (Files.notExists(Path.of(arguments[0], "format"))) {
        if (!node.isAlive()) {
          Runtime.getRuntime().halt(2);
        }
        Thread.sleep(10);
      }
      Runnable task =
          () -> {
            if (arguments[2].equals("error")) {
              throw new InternalError("injected");
            }
            throw new IllegalStateException("injected");
          };
      if (arguments[1].equals("thread")) {
        Thread thread = new Thread(task);
        thread.start();
        thread.join();
      } else {
        CountDownLatch completion = new CountDownLatch(1);
        Context context = EventLoops.createVertx(1).getOrCreateContext();
        context.runOnContext(unused -> task.run());
        context.runOnContext(unused -> completion.countDown());
        completion.await();
      }
      Runtime.getRuntime().halt(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"thread, error, 1", "event-loop, error, 1", "event-loop, exception, 0"})
  void exitsOnlyAfterUncaughtError(
      String executorKind, String failureKind, int expectedExitCode, @TempDir Path directory)
      throws Exception {
    Path logFile = directory.resolve("log");
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                FailingNode.class.getName(),
                directory.resolve("store").toString(),
                executorKind,
                failureKind)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "CLASSPATH",
                System.getProperty("java.class.path"),
                "AWS_ACCESS_KEY_ID",
                "test",
                "AWS_SECRET_ACCESS_KEY",
                "5".repeat(64),
                "AWS_EC2_METADATA_DISABLED",
                "true"));
    Process process = builder.start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
      String log = Files.readString(logFile);
      assertThat(process.exitValue()).as(log).isEqualTo(expectedExitCode);
      assertThat(log).contains("Uncaught failure in thread", "injected");
    } finally {
      process.destroyForcibly();
    }
  }
}
