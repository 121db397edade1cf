package dev.stagewrite.benchmarks.suite;

import dev.stagewrite.benchmarks.reference.SparkPeer;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Times Spark from listing the inputs to its commit. A failed write restarts the process. */
public final class SparkEngine implements Engine {
  private final String description;
  private final String cpus;
  private final Map<String, String> variables;
  private final Environment environment;
  private final Path directory;
  private @Nullable SparkPeer peer;

  /** Takes the arguments of {@link SparkPeer}, which the first write starts. */
  public SparkEngine(
      String description, String cpus, Map<String, String> variables, Path directory) {
    this.description = description;
    this.cpus = cpus;
    this.variables = variables;
    this.environment = Environment.fromVariables(variables);
    this.directory = directory;
  }

  @Override
  public TimedWrite timeWrite(
      SuiteQuery query, Location inputRoot, Location table, Map<String, String> settings)
      throws IOException, InterruptedException {
    if (peer == null || !peer.getProcess().isAlive()) {
      peer = new SparkPeer(description, cpus, variables, directory);
    }
    Map<String, String> writeSettings = new HashMap<>(settings);
    writeSettings.putIfAbsent(
        "spark.sql.iceberg.distribution-mode", query.partitionBy().isEmpty() ? "none" : "hash");
    List<ProcessHandle> processes = List.of(peer.getProcess());
    double startCpuSeconds = SuiteRunner.sumCpuSeconds(processes);
    SparkPeer.Result result =
        peer.runWrite(
            query.sparkSql(),
            query.getInputs(inputRoot),
            query.partitionBy(),
            table,
            /* isHeapSampled= */ false,
            writeSettings);
    return new TimedWrite(
        result.wallSeconds(),
        SuiteRunner.sumCpuSeconds(processes) - startCpuSeconds,
        result.readMetadata(environment, table),
        result.hasNativeWriter() ? "native writer" : "JVM writer");
  }
}
