package dev.stagewrite.cluster.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.ScratchSpace;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A JVM with this process's class path, options and environment, to which {@code variables} are
 * added. It exchanges lines of JSON with a {@link ParentConnection} over its standard streams.
 * Thread-safe.
 */
public final class ChildProcess implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChildProcess.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);
  private static final int REPORTED_OUTPUT_LENGTH = 600;
  private static final Pattern RESIDENT_SIZE_PATTERN = Pattern.compile("RssAnon:\\s*(\\d+) kB");

  /** Options that bind a port or reserve memory, which only one process should do. */
  private static final Pattern EXCLUSIVE_OPTION_PATTERN =
      Pattern.compile("-Xms|-agentlib:jdwp|-javaagent:|-Dcom\\.sun\\.management\\.");

  private final ScratchDirectory scratch;
  private final Process process;
  private final Thread readerThread;
  private final Executor writerThread =
      ThreadPools.createBoundedExecutor("stagewrite-child-writer", 1);

  /**
   * Starts {@code mainClass}, whose first argument is a scratch directory that is deleted when it
   * exits. One thread calls both listeners; {@code exitListener} is last, and gets a description.
   */
  public <T> ChildProcess(
      List<String> jvmOptions,
      Map<String, String> variables,
      Class<?> mainClass,
      List<String> arguments,
      Path scratchRoot,
      Class<T> messageType,
      Consumer<T> messageListener,
      Consumer<String> exitListener) {
    scratch = new ScratchDirectory(scratchRoot);
    // A signal to the process group must not end the attempts that the parent is draining. The JVM
    // keeps an inherited disposition, whereas a shutdown that a hook blocks breaks class loading.
    List<String> command =
        new ArrayList<>(List.of("bash", "-c", "trap '' HUP INT TERM; exec \"$@\"", "stagewrite"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(CompilerOptions.EARLY_COMPILATION);
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> !EXCLUSIVE_OPTION_PATTERN.matcher(option).lookingAt())
        .forEach(command::add);
    command.addAll(jvmOptions);
    command.addAll(
        List.of(
            "-Xss" + Parallelism.STACK_SIZE_BYTES,
            "-XX:-CreateCoredumpOnCrash",
            "-XX:ErrorFile=" + scratch.getPath().resolve("crash.log"),
            "-Djava.io.tmpdir=" + scratch.getPath(),
            mainClass.getName(),
            scratch.getPath().toString()));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(variables);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    // Their options are among the input arguments.
    builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"));
    try {
      process = builder.start();
    } catch (IOException e) {
      scratch.close();
      throw new StagewriteException(
          ErrorCode.FAILURE, "Cannot start " + mainClass.getSimpleName() + ": " + e, e);
    }
    readerThread =
        Parallelism.createThreadFactory("stagewrite-child-reader")
            .newThread(() -> exitListener.accept(readUntilExit(messageType, messageListener)));
    readerThread.start();
  }

  private <T> String readUntilExit(Class<T> messageType, Consumer<T> messageListener) {
    StringBuilder output = new StringBuilder();
    try (BufferedReader reader = process.inputReader(UTF_8)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (line.startsWith("{")) {
          messageListener.accept(Json.decodeValue(line.getBytes(UTF_8), messageType));
        } else {
          // The JVM itself reports a crash on standard output.
          System.err.println(line);
          output.append(line.replaceFirst("^[# ]*", " ").stripTrailing());
          output.setLength(Math.min(output.length(), REPORTED_OUTPUT_LENGTH));
        }
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Cannot read from the child process pid={}: {}", process.pid(), e.toString());
      killProcess();
    }
    int exitCode = process.onExit().join().exitValue();
    scratch.close();
    ScratchSpace.findMemoryRoot().ifPresent(ScratchSpace::deleteAbandonedSpaces);
    return "exitCode="
        + exitCode
        + (exitCode == 137 ? " (killed, usually for lack of memory)" : "")
        + (output.isEmpty() ? "" : ". Output:" + output);
  }

  /** Queues a message without blocking. It is dropped if the process has exited. */
  public void sendMessage(Object message) {
    writerThread.execute(
        () -> {
          try {
            ParentConnection.writeMessage(process.getOutputStream(), message);
          } catch (IOException e) {
            LOGGER.debug("The child process pid={} no longer reads its input", process.pid(), e);
          }
        });
  }

  /** Returns the resident memory that no file backs; 0 if the system does not tell. */
  public long readResidentBytes() {
    try {
      Matcher size =
          RESIDENT_SIZE_PATTERN.matcher(
              Files.readString(Path.of("/proc/" + process.pid() + "/status")));
      return size.find() ? Long.parseLong(size.group(1)) << 10 : 0;
    } catch (IOException e) {
      return 0;
    }
  }

  /** Sends SIGKILL. Messages that the process has already written are still delivered. */
  public void killProcess() {
    process.toHandle().destroyForcibly();
  }

  /** Kills the process, and waits until its files are deleted. */
  @Override
  public void close() {
    killProcess();
    try {
      readerThread.join(STOP_TIMEOUT.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
