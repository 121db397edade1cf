package dev.stagewrite.benchmarks.reference;

import static dev.stagewrite.benchmarks.reference.PeerProcesses.PEER_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.OperatingSystemMXBean;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Release;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.ScratchDirectory;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeSet;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A Spark JVM in local mode, pinned to a set of CPUs, that stays warm between writes. It is built
 * from benchmarks/peers on demand.
 */
public final class SparkPeer implements AutoCloseable {
  /** The heap, and also Comet's off-heap memory: 24 GiB, or a quarter of a smaller machine. */
  private static final String MEMORY_SIZE =
      Math.min(
              24 << 10,
              ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
                  >> 22)
          + "m";

  private static final String RESULT_PREFIX = "RESULT ";
  private static final Map<String, String> FORMAT_BY_KIND =
      Map.of("spark", "iceberg", "comet", "iceberg", "connector", "stagewrite", "noop", "noop");
  private final String kind;
  private final Process process;
  private final Path logFile;
  private final List<String> explicitSettings = new ArrayList<>();

  /**
   * The outcome of one write; {@code metadataFile} and {@code plan} are present for Iceberg's
   * writer.
   */
  public record Result(
      double wallSeconds,
      long peakLiveHeapBytes,
      @Nullable String metadataFile,
      @Nullable String plan) {
    /** Returns whether Comet's native writer ran. */
    public boolean hasNativeWriter() {
      return plan != null && plan.contains("CometIcebergWrite");
    }

    /** Reads the metadata of the written table. */
    public TableMetadata readMetadata(Environment environment, Location table) {
      if (metadataFile == null) {
        return Table.at(environment, table).loadHead().metadata();
      }
      Location location = Location.parse(metadataFile);
      return Table.parseMetadata(location, environment.store().readObject(location));
    }
  }

  /**
   * Starts a peer.
   *
   * @param description spark, comet, connector (Spark with this project's writer) or noop (Spark
   *     without a writer), then any number of {@code +SETTING=VALUE} and {@code +@FILE} of settings
   * @param variables the store's environment variables; empty for local files
   */
  public SparkPeer(String description, String cpus, Map<String, String> variables, Path directory)
      throws IOException, InterruptedException {
    List<String> parts = List.of(description.split("\\+", -1));
    kind = parts.get(0);
    if (!FORMAT_BY_KIND.containsKey(kind)) {
      throw StagewriteException.ofInvalidInput(
          "Peer '%s' is unknown; expected one of %s", kind, new TreeSet<>(FORMAT_BY_KIND.keySet()));
    }
    Path workDirectory = Files.createTempDirectory(directory, kind);
    logFile = workDirectory.resolve("peer.log");
    String classPath = buildClassPath();
    List<String> command =
        new ArrayList<>(
            List.of(
                "taskset",
                "-c",
                cpus,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + MEMORY_SIZE,
                "-Xmn4g",
                "-XX:+UseParallelGC",
                "-XX:+ErrorFileToStderr",
                "-cp",
                classPath,
                "-Dspark.executor.extraClassPath=" + classPath));
    for (String name :
        List.of(
            "java.lang",
            "java.lang.invoke",
            "java.nio",
            "java.util",
            "sun.nio.ch",
            "sun.util.calendar")) {
      command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED");
    }
    readSettings(variables, workDirectory)
        .forEach((name, value) -> command.add("-D" + name + "=" + value));
    for (String part : parts.subList(1, parts.size())) {
      for (String setting :
          part.startsWith("@") ? Files.readAllLines(Path.of(part.substring(1))) : List.of(part)) {
        if (!setting.isBlank() && !setting.startsWith("#")) {
          command.add("-D" + setting);
          explicitSettings.add(setting.split("=", 2)[0]);
        }
      }
    }
    command.add("dev.stagewrite.peers.PeerMain");
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(logFile.toFile());
    builder.environment().putAll(variables);
    builder.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
    // For spark.master=local-cluster, whose executors take every jar from the class path above.
    Files.createDirectory(workDirectory.resolve("jars"));
    builder.environment().put("SPARK_HOME", workDirectory.toString());
    builder.environment().put("SPARK_SCALA_VERSION", "2.13");
    process = builder.start();
  }

  private Properties readSettings(Map<String, String> variables, Path workDirectory)
      throws IOException {
    Properties settings = new Properties();
    settings.put("spark.memory.offHeap.size", MEMORY_SIZE);
    for (String name : kind.equals("comet") ? List.of("spark", "comet") : List.of("spark")) {
      try (InputStream stream =
          Files.newInputStream(PEER_DIRECTORY.resolve(name + ".properties"))) {
        settings.load(stream);
      }
    }
    for (String name :
        List.of(
            "spark.local.dir",
            "spark.sql.warehouse.dir",
            "spark.sql.catalog.peer.warehouse",
            "java.io.tmpdir")) {
      settings.put(name, workDirectory.toString());
    }
    if (!variables.isEmpty()) {
      Map.of(
              "fs.s3a.endpoint",
              "AWS_ENDPOINT_URL",
              "fs.s3a.endpoint.region",
              "AWS_REGION",
              "fs.s3a.access.key",
              "AWS_ACCESS_KEY_ID",
              "fs.s3a.secret.key",
              "AWS_SECRET_ACCESS_KEY")
          .forEach(
              (name, variable) ->
                  settings.put("spark.hadoop." + name, requireNonNull(variables.get(variable))));
      Map.of(
              "s3.endpoint",
              "AWS_ENDPOINT_URL",
              "client.region",
              "AWS_REGION",
              "s3.access-key-id",
              "AWS_ACCESS_KEY_ID",
              "s3.secret-access-key",
              "AWS_SECRET_ACCESS_KEY")
          .forEach(
              (name, variable) ->
                  settings.put(
                      "spark.sql.catalog.peer." + name, requireNonNull(variables.get(variable))));
    }
    return settings;
  }

  private String buildClassPath() throws IOException, InterruptedException {
    Path listFile = PEER_DIRECTORY.resolve("target/" + kind + ".classpath");
    if (System.getenv("STAGEWRITE_SKIP_BUILD") == null || !Files.exists(listFile)) {
      PeerProcesses.runMaven(
          "-f",
          PEER_DIRECTORY.toString(),
          kind.equals("comet") ? "-Pcomet" : "-P!comet",
          "compile",
          "dependency:build-classpath",
          "-Dmdep.includeScope=runtime",
          "-Dmdep.outputFile=" + listFile);
      if (kind.equals("connector")) {
        PeerProcesses.runMaven("-pl", "spark", "-am", "-DskipTests", "package");
      }
    }
    return PEER_DIRECTORY.resolve("target/classes")
        + File.pathSeparator
        + Files.readString(listFile).strip()
        + (kind.equals("connector")
            ? File.pathSeparator
                + Path.of("spark/target/stagewrite-spark-" + Release.readVersion() + ".jar")
                    .toAbsolutePath()
            : "");
  }

  public ProcessHandle getProcess() {
    return process.toHandle();
  }

  /**
   * Writes the result of {@code sql} to a new table. For Comet, it fails unless the plan has the
   * native writer.
   */
  public Result runWrite(
      String sql,
      Map<String, List<Location>> inputs,
      List<String> partitionBy,
      Location table,
      boolean isHeapSampled)
      throws IOException {
    Result result = runWrite(sql, inputs, partitionBy, table, isHeapSampled, Map.of());
    if (kind.equals("comet") && !result.hasNativeWriter()) {
      throw new IOException(
          "Comet's native writer did not run:\n" + result.plan() + Files.readString(logFile));
    }
    return result;
  }

  /** Writes with those session {@code settings} that the peer's description does not set. */
  public Result runWrite(
      String sql,
      Map<String, List<Location>> inputs,
      List<String> partitionBy,
      Location table,
      boolean isHeapSampled,
      Map<String, String> settings)
      throws IOException {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("format", FORMAT_BY_KIND.get(kind))
            .put("sql", sql)
            .put("partitionBy", String.join(",", partitionBy))
            .put("table", table.uri())
            .put("isHeapSampled", isHeapSampled);
    ObjectNode settingsNode = request.putObject("settings");
    settings.forEach(settingsNode::put);
    settingsNode.remove(explicitSettings);
    return sendRequest(request, inputs);
  }

  /** Runs {@code statements} on the Iceberg table {@code tableName}, and times the last. */
  public Result runStatements(
      String tableName, List<String> statements, Map<String, List<Location>> inputs)
      throws IOException {
    ObjectNode request = Json.MAPPER.createObjectNode().put("tableName", tableName);
    statements.forEach(request.putArray("statements")::add);
    return sendRequest(request, inputs);
  }

  private Result sendRequest(ObjectNode request, Map<String, List<Location>> inputs)
      throws IOException {
    ObjectNode inputNode = request.putObject("inputs");
    inputs.forEach((name, locations) -> inputNode.put(name, locations.get(0).uri()));
    process.outputWriter(UTF_8).append(request.toString()).append('\n').flush();
    String line =
        process
            .inputReader(UTF_8)
            .lines()
            .filter(text -> text.startsWith(RESULT_PREFIX))
            .findFirst()
            .orElse(null);
    if (line == null) {
      int exitCode = process.onExit().join().exitValue();
      IOException failure =
          new IOException(
              "Peer "
                  + kind
                  + " exited with code "
                  + exitCode
                  + "; "
                  + PeerProcesses.preserveLog(logFile));
      close();
      ScratchDirectory.deleteRecursively(requireNonNull(logFile.getParent()));
      throw failure;
    }
    Result result =
        Json.decodeValue(line.substring(RESULT_PREFIX.length()).getBytes(UTF_8), Result.class);

    return result;
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().onExit().join();
  }
}
