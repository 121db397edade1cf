package dev.stagewrite.benchmarks.suite;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.stagewrite.benchmarks.reference.PeerProcesses;
import dev.stagewrite.cli.local.Ports;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.ServiceLoader;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** A Trino process with the Iceberg catalog {@code peer}, installed from Maven on demand. */
record TrinoServer(Process process, Path logFile, Driver driver, int port) {
  private static final Path HOME_DIRECTORY = PeerProcesses.PEER_DIRECTORY.resolve("trino");
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** Starts a server on {@code cpus}; each of {@code settings} is {@code NAME=VALUE}. */
  static TrinoServer start(
      List<String> settings, String cpus, Map<String, String> variables, Path directory)
      throws IOException, InterruptedException {
    String javaHome = System.getenv("TRINO_JAVA_HOME");
    if (javaHome == null) {
      throw StagewriteException.ofInvalidInput(
          "TRINO_JAVA_HOME must name a JDK of version 24 or later");
    }
    Path installation = HOME_DIRECTORY.resolve("target");
    if (System.getenv("STAGEWRITE_SKIP_BUILD") == null
        || !Files.exists(installation.resolve("jdbc"))) {
      PeerProcesses.runMaven("-f", HOME_DIRECTORY.toString(), "dependency:unpack");
    }
    Path workDirectory = Files.createTempDirectory(directory, "trino");
    Files.createSymbolicLink(workDirectory.resolve("etc"), HOME_DIRECTORY.resolve("etc"));
    List<String> command =
        new ArrayList<>(
            List.of(
                "taskset",
                "-c",
                cpus,
                Path.of(javaHome, "bin", "java").toString(),
                "@etc/jvm.config",
                "-Dconfig=etc/config.properties",
                "-Dplugin.dir=" + installation.resolve("plugin"),
                "-Djava.io.tmpdir=" + workDirectory,
                "-cp",
                installation.resolve("lib") + "/*"));
    settings.forEach(setting -> command.add("-D" + setting));
    command.add("io.trino.server.TrinoServer");
    Path logFile = workDirectory.resolve("peer.log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(workDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    int port = Ports.findFreeRange(1);
    builder.environment().putAll(variables);
    builder.environment().put("TRINO_PORT", Integer.toString(port));
    Process process = builder.start();
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!Files.readString(logFile, ISO_8859_1).contains("SERVER STARTED")) {
      if (process.waitFor(1, TimeUnit.SECONDS) || System.nanoTime() > deadlineNanos) {
        process.destroyForcibly();
        throw new IOException("Trino did not start; " + PeerProcesses.preserveLog(logFile));
      }
    }
    return new TrinoServer(process, logFile, loadDriver(installation.resolve("jdbc")), port);
  }

  /** Keeps the driver off the class path, which Stagewrite's workers inherit. */
  private static Driver loadDriver(Path classDirectory) throws IOException {
    ClassLoader loader =
        new URLClassLoader(
            new URL[] {classDirectory.toUri().toURL()}, ClassLoader.getPlatformClassLoader());
    return ServiceLoader.load(Driver.class, loader).findFirst().orElseThrow();
  }

  Connection openSession(String schema, Map<String, String> settings) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", "benchmark");
    properties.setProperty("timezone", "UTC");
    if (!settings.isEmpty()) {
      properties.setProperty(
          "sessionProperties",
          settings.entrySet().stream()
              .map(entry -> entry.getKey() + ":" + entry.getValue())
              .collect(Collectors.joining(";")));
    }
    return driver.connect("jdbc:trino://127.0.0.1:" + port + "/peer/" + schema, properties);
  }
}
