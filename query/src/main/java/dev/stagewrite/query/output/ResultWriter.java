package dev.stagewrite.query.output;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionSpec;

/** Runs a query and writes its rows as the data files of one attempt. */
public final class ResultWriter {
  private static final String TUNED_OPTIONS =
      "FORMAT parquet, PARQUET_VERSION v2, COMPRESSION zstd, COMPRESSION_LEVEL 1, DICTIONARY_SIZE_LIMIT 2048, WRITE_BLOOM_FILTER false";

  private ResultWriter() {}

  /**
   * Writes the result of {@code sql}, whose columns match the schema of {@code spec} by name. An
   * empty result writes no file.
   */
  public static void writeResult(Engine engine, String sql, PartitionSpec spec, Attempt attempt) {
    Path path = engine.getDirectory().resolve("output.parquet");
    String fieldIds =
        spec.schema().columns().stream()
            .map(field -> Sql.quoteIdentifier(field.name()) + ": " + field.fieldId())
            .collect(Collectors.joining(", ", "{", "}"));
    try {
      long rowCount =
          engine
              .query(
                  "COPY ("
                      + sql
                      + ") TO "
                      + Sql.quoteLiteral(path)
                      + " ("
                      + TUNED_OPTIONS
                      + ", FIELD_IDS "
                      + fieldIds
                      + ", RETURN_STATS)",
                  row -> row.getLong("count"))
              .get(0);
      if (rowCount > 0) {
        attempt.writeFile(Payload.ofFile(path), FileMetrics.ofRowCount(rowCount));
      }
    } finally {
      Engine.deleteRecursively(path);
    }
  }
}
