package dev.stagewrite.cli.local;

import dev.stagewrite.core.catalog.Catalogs;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs Stagewrite commands as child processes of this JVM. */
public final class JavaProcesses {
  private static final List<String> INHERITED_OPTION_PREFIXES =
      List.of(
          "-XX:SharedArchiveFile=",
          "-XX:AOTCache=",
          "-Xlog:",
          "-Xss",
          JvmOptions.SNAPPY_DIRECTORY_PREFIX);

  private JavaProcesses() {}

  /**
   * Prepares {@code stagewrite arguments} with this JVM's class path. The child sees {@code
   * variables} and none of this process's own {@code AWS_*} or {@code STAGEWRITE_*} variables,
   * which may name another cluster.
   */
  public static ProcessBuilder prepareCommand(
      List<String> jvmOptions, List<String> arguments, Map<String, String> variables) {
    return prepareJvm(jvmOptions, "dev.stagewrite.cli.Main", arguments, variables);
  }

  /** Prepares a JVM for {@code mainClass}, as {@link #prepareCommand} does. */
  public static ProcessBuilder prepareJvm(
      List<String> jvmOptions,
      String mainClass,
      List<String> arguments,
      Map<String, String> variables) {
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(JvmOptions.NATIVE_ACCESS);
    command.addAll(jvmOptions);
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> INHERITED_OPTION_PREFIXES.stream().anyMatch(option::startsWith))
        .forEach(command::add);
    command.addAll(List.of("-XX:+ExitOnOutOfMemoryError", "-Dfile.encoding=UTF-8", mainClass));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("AWS_") || name.startsWith("STAGEWRITE_"));
    String exchangeMode = System.getenv("STAGEWRITE_EXCHANGE");
    if (exchangeMode != null) {
      builder.environment().put("STAGEWRITE_EXCHANGE", exchangeMode);
    }
    String catalogsFile = System.getenv().getOrDefault(Catalogs.FILE_VARIABLE, "");
    if (!catalogsFile.isEmpty()) {
      builder
          .environment()
          .put(Catalogs.FILE_VARIABLE, Path.of(catalogsFile).toAbsolutePath().toString());
    }
    builder.environment().putAll(variables);
    // In the environment, because the operating system truncates the command line that identifies a
    // node.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }
}
