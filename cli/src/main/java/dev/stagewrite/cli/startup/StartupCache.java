package dev.stagewrite.cli.startup;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cli.local.ClusterDescription;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.JavaProcesses;
import dev.stagewrite.core.Json;
import dev.stagewrite.query.engine.Engine;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Fills the launcher's cache directory for one build and one JDK: DuckDB's native library outside
 * its jar, a class data archive, and a file with the JVM arguments that use both. The arguments
 * file is written last.
 */
public final class StartupCache {
  private static final Duration TRAINING_TIMEOUT = Duration.ofMinutes(2);
  private static final String NATIVE_LIBRARY_PREFIX = "libduckdb_java.so_";

  private StartupCache() {}

  /** Takes the cache directory. Its siblings, which belong to earlier builds, are deleted. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    Path parent = requireNonNull(directory.getParent());
    try (FileChannel lock =
        FileChannel.open(
            parent.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lock.lock();
      if (Files.exists(directory.resolve("arguments"))) {
        return;
      }
      System.err.println("Preparing " + directory + " (first use only)");
      try (Stream<Path> siblings = Files.list(parent)) {
        siblings.filter(Files::isDirectory).toList().forEach(Engine::deleteRecursively);
      }
      Files.createDirectories(directory);
      List<String> jars = new ArrayList<>();
      for (String jar : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        jars.add(
            String.valueOf(Path.of(jar).getFileName()).startsWith("duckdb_jdbc")
                ? separateNativeLibrary(Path.of(jar), directory).toString()
                : jar);
      }
      String classPath = String.join(File.pathSeparator, jars);
      Path archive = directory.resolve("classes.jsa");
      List<String> options = new ArrayList<>(List.of("-cp", classPath));
      if (recordArchive(directory, classPath, archive)) {
        // A JVM that the archive does not match ignores it, and would otherwise say so on standard
        // output.
        options.addAll(List.of("-XX:SharedArchiveFile=" + archive, "-Xlog:disable"));
      }
      Files.move(
          Files.write(
              directory.resolve("arguments.tmp"),
              options.stream()
                  .map(option -> '"' + option.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
                  .toList()),
          directory.resolve("arguments"),
          StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /**
   * The driver inflates a library inside its jar to a temporary file at every start, and loads one
   * beside its jar in place.
   */
  private static Path separateNativeLibrary(Path jar, Path directory) throws IOException {
    String platform =
        (System.getProperty("os.name").startsWith("Mac") ? "macos" : "linux")
            + "_"
            + System.getProperty("os.arch").replace("aarch64", "arm64");
    Path copy = directory.resolve("duckdb_jdbc.jar");
    try (FileSystem source = FileSystems.newFileSystem(jar);
        FileSystem target = FileSystems.newFileSystem(copy, Map.of("create", "true"));
        Stream<Path> entries = Files.walk(source.getPath("/"))) {
      for (Path entry : entries.filter(Files::isRegularFile).toList()) {
        String name = entry.toString().substring(1);
        if (name.equals(NATIVE_LIBRARY_PREFIX + platform)) {
          Files.copy(entry, directory.resolve(name));
        } else if (!name.startsWith(NATIVE_LIBRARY_PREFIX)) {
          Files.createDirectories(target.getPath("/" + name).resolveSibling(""));
          Files.copy(entry, target.getPath("/" + name));
        }
      }
    }
    return copy;
  }

  /**
   * Lists the classes of a training run, then archives them. Returns whether both steps succeeded.
   */
  private static boolean recordArchive(Path directory, String classPath, Path archive)
      throws IOException, InterruptedException {
    Path root = Files.createTempDirectory("stagewrite-training-");
    try {
      ClusterDescription cluster = ClusterDescription.create(root, new ClusterSize(1, 1, 1, 1));
      List<String> arguments =
          List.of(Files.write(root.resolve("cluster.json"), Json.encodeValue(cluster)).toString());
      Path classList = root.resolve("classes.txt");
      for (List<String> options :
          List.of(
              List.of(
                  "-XX:DumpLoadedClassList=" + classList,
                  "-XX:TieredStopAtLevel=1",
                  "-Djava.io.tmpdir=" + root),
              List.of(
                  "-Xshare:dump",
                  "-XX:+UseG1GC",
                  "-Xmx1g",
                  "-XX:SharedClassListFile=" + classList,
                  "-XX:SharedArchiveFile=" + archive))) {
        ProcessBuilder builder =
            JavaProcesses.prepareJvm(
                options, TrainingRun.class.getName(), arguments, cluster.variables());
        builder.environment().put("CLASSPATH", classPath);
        Process process =
            builder
                .redirectErrorStream(true)
                .redirectOutput(
                    ProcessBuilder.Redirect.appendTo(directory.resolve("training.log").toFile()))
                .start();
        if (!process.waitFor(TRAINING_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            || process.exitValue() != 0) {
          process.destroyForcibly().waitFor();
          return false;
        }
      }
      return true;
    } finally {
      Engine.deleteRecursively(root);
    }
  }
}
