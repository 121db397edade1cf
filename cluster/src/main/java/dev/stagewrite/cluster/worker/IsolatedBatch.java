package dev.stagewrite.cluster.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.engine.ScratchDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs one batch in a child process, so that a crash ends neither the worker nor its other
 * attempts.
 */
final class IsolatedBatch implements AutoCloseable {
  private static final String FAILURE_FILE_NAME = "failure.json";
  private static final String LOG_FILE_NAME = "output.log";
  private static final int REPORTED_OUTPUT_BYTES = 600;
  private final Assignment assignment;
  private final Path directory;
  private final Process process;

  /** Starts the process, which reaches the store with this process's environment variables. */
  IsolatedBatch(Assignment assignment, Path scratchDirectory, long memoryBytes) {
    this.assignment = assignment;
    try {
      directory = Files.createTempDirectory(scratchDirectory, "isolated-");
      List<String> command =
          new ArrayList<>(
              List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
      ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
          .filter(option -> option.startsWith("-D"))
          .forEach(command::add);
      command.addAll(
          List.of(
              "-Xmx" + Runtime.getRuntime().maxMemory(),
              "-Xss" + Parallelism.STACK_SIZE_BYTES,
              "-XX:+UseSerialGC",
              "-XX:-CreateCoredumpOnCrash",
              "-XX:ErrorFile=" + directory.resolve("crash.log"),
              "-Djava.io.tmpdir=" + directory,
              IsolatedBatch.class.getName(),
              directory.toString(),
              String.valueOf(memoryBytes)));
      ProcessBuilder builder = new ProcessBuilder(command);
      builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
      Files.write(directory.resolve("assignment.json"), Json.encodeValue(assignment));
      process =
          builder
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve(LOG_FILE_NAME).toFile())
              .start();
    } catch (IOException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE,
          "Cannot start a process for batch " + assignment.batchIndex() + ": " + e,
          e);
    }
  }

  /** Waits for the process, and throws its failure or describes its crash. */
  void awaitSuccess(String inputDescription) {
    int exitCode = process.onExit().join().exitValue();
    if (exitCode == 0) {
      return;
    }
    try (InputStream output = Files.newInputStream(directory.resolve(LOG_FILE_NAME))) {
      if (Files.exists(directory.resolve(FAILURE_FILE_NAME))) {
        throw Json.decodeValue(
                Files.readAllBytes(directory.resolve(FAILURE_FILE_NAME)), Failure.class)
            .toException();
      }
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Batch %d (%s) crashed its process with exitCode=%d; 137 usually means that it ran out of memory. Output: %s",
          assignment.batchIndex(),
          inputDescription,
          exitCode,
          new String(output.readNBytes(REPORTED_OUTPUT_BYTES), UTF_8).strip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void killProcess() {
    process.destroyForcibly();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    ScratchDirectory.deleteRecursively(directory);
  }

  /**
   * The entry point of the child process. Its arguments are its directory and the memory limit of
   * its engine.
   */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    Parallelism.createThreadFactory("stagewrite-parent-watcher")
        .newThread(IsolatedBatch::exitWithParent)
        .start();
    Path scoreFile = Path.of("/proc/self/oom_score_adj");
    if (Files.isWritable(scoreFile)) {
      // When memory runs out, Linux then kills this process and not the worker.
      Files.writeString(scoreFile, "1000");
    }
    Assignment assignment =
        Json.decodeValue(
            Files.readAllBytes(directory.resolve("assignment.json")), Assignment.class);
    RunnerCache runners =
        new RunnerCache(
            Environment.fromVariables(System.getenv()), directory, Long.parseLong(arguments[1]), 1);
    try (RunnerCache.Entry entry = runners.acquireEntry(assignment.plan())) {
      entry.loadRunner().runBatch(assignment.batchIndex(), () -> {});
    } catch (RuntimeException | Error e) {
      Files.write(directory.resolve(FAILURE_FILE_NAME), Json.encodeValue(Failure.of(e)));
      System.exit(1);
    }
    System.exit(0);
  }

  /** Standard input is a pipe from the worker, which closes when the worker dies. */
  private static void exitWithParent() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
