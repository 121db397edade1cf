package dev.stagewrite.cli.startup;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cli.local.CacheLock;
import dev.stagewrite.cli.local.JvmOptions;
import dev.stagewrite.cli.startup.ArchiveRecorder.Archive;
import dev.stagewrite.core.storage.LocalFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.xerial.snappy.OSInfo;

/**
 * Fills the launcher's cache directory for one build and one JDK: native libraries outside their
 * jars, class data archives, and the JVM arguments of each role, of a cluster's client and of every
 * other command. The file {@code arguments} is written last, once the others would survive a power
 * loss.
 */
public final class StartupCache {
  /** The jars that {@code run} needs on a cluster. Any service lookup opens every listed jar. */
  private static final Pattern CLIENT_JAR =
      Pattern.compile("(stagewrite|picocli|jackson|slf4j|iceberg-(api|core|bundled-guava))-.*");

  private static final String NATIVE_LIBRARY_PREFIX = "libduckdb_java.so_";

  private StartupCache() {}

  /**
   * Takes the cache directory. Its unused siblings, which belong to earlier builds, are deleted.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    Path parent = requireNonNull(directory.getParent());
    try (FileChannel lock =
        FileChannel.open(
            parent.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lock.lock();
      if (LocalFiles.exists(directory.resolve("arguments"))) {
        return;
      }
      System.err.println("Preparing " + directory + " (first use only)");
      try (Stream<Path> siblings = Files.list(parent)) {
        for (Path sibling : siblings.toList()) {
          if (LocalFiles.isDirectory(sibling)) {
            CacheLock.deleteUnusedCache(sibling);
          }
        }
      }
      Files.createDirectories(directory);
      unpackSnappyLibrary(directory);
      List<String> jars = new ArrayList<>();
      List<String> clientJars = new ArrayList<>();
      for (String jar : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        String name = String.valueOf(Path.of(jar).getFileName());
        jars.add(
            name.startsWith("duckdb_jdbc")
                ? separateNativeLibrary(Path.of(jar), directory).toString()
                : jar);
        if (CLIENT_JAR.matcher(name).matches()) {
          clientJars.add(jar);
        }
      }
      Archive general =
          new Archive(directory.resolve("general.jsa"), String.join(File.pathSeparator, jars));
      Archive client =
          new Archive(directory.resolve("client.jsa"), String.join(File.pathSeparator, clientJars));
      Path logFile = directory.resolve("training.log");
      List<String> options = List.of("-cp", general.classPath());
      if (new ArchiveRecorder(logFile).recordArchives(general, client)) {
        options = getArchiveOptions(general);
        writeArguments(
            directory.resolve("client-arguments"), getArchiveOptions(client), JvmOptions.CLIENT);
      } else {
        System.err.println(
            "No class data archive was written, so commands start more slowly; see " + logFile);
      }
      for (Map.Entry<String, List<String>> role : JvmOptions.BY_ROLE.entrySet()) {
        writeArguments(directory.resolve(role.getKey() + "-arguments"), options, role.getValue());
      }
      writeArguments(directory.resolve("arguments"), options, List.of());
    }
  }

  private static List<String> getArchiveOptions(Archive archive) {
    // A JVM that the archive does not match ignores it, and would say so on standard output.
    return Stream.concat(archive.getLoadingOptions().stream(), Stream.of("-Xlog:disable")).toList();
  }

  /** Writes {@code file} atomically, after syncing its content and every file beside it. */
  static void writeArguments(Path file, List<String> classOptions, List<String> tuningOptions)
      throws IOException {
    Path temporaryFile =
        Files.write(
            file.resolveSibling("arguments.tmp"),
            Stream.of(
                    classOptions,
                    List.of(JvmOptions.SNAPPY_DIRECTORY_PREFIX + file.getParent()),
                    JvmOptions.NATIVE_ACCESS,
                    tuningOptions)
                .flatMap(List::stream)
                .map(option -> '"' + option.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
                .toList());
    try (Stream<Path> paths = Files.walk(requireNonNull(file.getParent()), 1)) {
      for (Path path : paths.toList()) {
        try (FileChannel channel = FileChannel.open(path)) {
          channel.force(true);
        }
      }
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Avro loads Snappy in every process that reads or writes a manifest. */
  private static void unpackSnappyLibrary(Path directory) throws IOException {
    String name = System.mapLibraryName("snappyjava");
    try (InputStream library =
        OSInfo.class.getResourceAsStream(
            "native/" + OSInfo.getNativeLibFolderPathForCurrentOS() + "/" + name)) {
      Files.copy(requireNonNull(library), directory.resolve(name));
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
      for (Path entry : entries.toList()) {
        if (!LocalFiles.isRegularFile(entry)) {
          continue;
        }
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
}
