package dev.stagewrite.systemtests.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cli.local.JavaProcesses;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.engine.ScratchDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Writes jobs of the small dataset through the Spark connector, in a child process that it
 * sometimes kills during a write. Thread-safe; one write runs at a time.
 */
final class SparkProcess implements AutoCloseable {
  private static final int WRITES_PER_PROCESS = 15;
  private final Path directory;
  private final ProcessBuilder builder;
  private final Random random;
  private volatile Process process;
  private int writeCount;
  private long lastWriteNanos;

  SparkProcess(String classPath, Map<String, String> variables, Path logFile, long seed)
      throws IOException, SQLException {
    random = new Random(seed);
    directory = Files.createTempDirectory("promises-spark");
    Path inputDirectory = Files.createDirectory(directory.resolve("events"));
    List<Payload> files = StoredInput.encodeFiles(Dataset.SMALL);
    for (int index = 0; index < files.size(); index++) {
      Files.copy(files.get(index).openStream(), inputDirectory.resolve(index + ".parquet"));
    }
    builder =
        JavaProcesses.prepareJvm(
                List.of(
                    "-cp",
                    classPath,
                    "-Xmx1g",
                    "-XX:TieredStopAtLevel=1",
                    "--add-opens=java.base/java.nio=ALL-UNNAMED",
                    "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                    "-Djava.io.tmpdir=" + directory),
                "dev.stagewrite.sparktests.LoadApplication",
                List.of(directory.toString()),
                variables)
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    process = builder.start();
  }

  /** Returns once the connector has acknowledged the job. An append ignores {@code baseVersion}. */
  synchronized void writeJob(Location table, JobSpecification job, long baseVersion)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    String request =
        String.join(
            "\t",
            table.uri(),
            job.jobId(),
            job.mode().getOptionValue(),
            Long.toString(baseVersion),
            job.toSql());
    process.outputWriter(UTF_8).append(request).append('\n').flush();
    if (++writeCount % WRITES_PER_PROCESS == 0) {
      TimeUnit.NANOSECONDS.sleep(random.nextLong(lastWriteNanos));
      process.destroyForcibly().waitFor();
      process = builder.start();
      throw StagewriteException.of(ErrorCode.OUTCOME_UNKNOWN, "The Spark driver was killed");
    }
    String response = process.inputReader(UTF_8).readLine();
    lastWriteNanos = System.nanoTime() - startNanos;
    if (response == null) {
      throw new AssertionError("Spark exited; see " + builder.redirectError().file());
    }
    if (!response.isEmpty()) {
      String[] fields = response.split("\t", 2);
      throw new StagewriteException(ErrorCode.valueOf(fields[0]), fields[1], null);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    ScratchDirectory.deleteRecursively(directory);
  }
}
