package dev.stagewrite.systemtests.readers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.parquet.encoder.OutputTypes;
import dev.stagewrite.parquet.encoder.ResultWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.TypeUtil;

/**
 * A published table, and the query that produced it.
 *
 * @param isFiltered whether the Python readers also check filters on its column {@code v}
 */
record TestTable(
    String name, String location, String sql, @JsonProperty("is_filtered") boolean isFiltered) {
  /**
   * Publishes the result of {@code sql} in batches of {@code rowsPerBatch} consecutive values of
   * its column {@code id}.
   */
  void publishRows(
      Environment environment,
      Engine engine,
      UnaryOperator<PartitionSpec.Builder> partitioning,
      int rowsPerBatch) {
    Schema schema = TypeUtil.assignIncreasingFreshIds(OutputTypes.toSchema(engine, sql));
    TableDefinition definition =
        TableDefinition.of(partitioning.apply(PartitionSpec.builderFor(schema)).build());
    int batchCount =
        1
            + engine.query("SELECT max(id) FROM (" + sql + ")", row -> row.getInt(1)).get(0)
                / rowsPerBatch;
    Job job =
        new JobOpener(Table.at(environment, Location.parse(location)))
            .openJob(
                "job",
                Map.of(),
                head -> JobDefinition.of(WriteMode.OVERWRITE, definition, batchCount))
            .job();
    Committer committer = new Committer(job);
    for (int index = 0; index < batchCount; index++) {
      Attempt attempt = job.startAttempt(index);
      ResultWriter.writeResult(
          engine, "FROM (" + sql + ") WHERE id // " + rowsPerBatch + " = " + index, job, attempt);
      committer.addFragment(attempt.stageFragment().orElseThrow());
    }
    committer.commitJob();
  }

  org.apache.iceberg.Table loadIcebergTable(Environment environment) {
    Table table = Table.at(environment, Location.parse(location));
    return new BaseTable(
        new StaticTableOperations(table.loadHead().metadata(), table.getFileIo()), name);
  }

  /** Reads through Iceberg Java's own Parquet reader. */
  static List<Record> readRecords(org.apache.iceberg.Table table, Expression filter)
      throws IOException {
    try (CloseableIterable<Record> records = IcebergGenerics.read(table).where(filter).build()) {
      List<Record> result = new ArrayList<>();
      records.forEach(result::add);
      return result;
    }
  }

  /** Asserts that pyiceberg and Polars read each table as the result of its query. */
  static void checkPythonReaders(
      List<TestTable> tables, Map<String, String> variables, Path directory)
      throws IOException, InterruptedException {
    Path root = Path.of(System.getProperty("stagewrite.project-directory"));
    String python = System.getenv("STAGEWRITE_PYTHON");
    assumeTrue(python != null, "STAGEWRITE_PYTHON is not set; run bin/test");
    Path cases =
        Files.write(directory.resolve("tables.json"), Json.MAPPER.writeValueAsBytes(tables));
    assertThat(
            runCommand(
                List.of(
                    python,
                    root.resolve("system-tests/src/test/python/check_readers.py").toString(),
                    cases.toString()),
                variables,
                directory))
        .isEqualTo("Checked " + tables.size() + " tables\n");
  }

  private static String runCommand(
      List<String> command, Map<String, String> variables, Path directory)
      throws IOException, InterruptedException {
    Path errors = directory.resolve("errors.log");
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(errors.toFile());
    builder.environment().putAll(variables);
    Process process = builder.start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as("%s: %s", command, Files.readString(errors)).isZero();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }
}
