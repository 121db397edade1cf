package dev.stagewrite.query;

import static dev.stagewrite.core.ErrorCode.INVALID_INPUT;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.storage.Payload;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests {@link FileMetrics#ofParquet}, in this module because it has a Parquet writer. */
class FooterMetricsTest {
  private static final Schema SCHEMA =
      new Schema(
          optional(1, "id", Types.LongType.get()),
          optional(2, "port", Types.StringType.get()),
          optional(3, "amount", Types.DecimalType.of(12, 2)),
          optional(4, "total", Types.DecimalType.of(30, 2)),
          optional(5, "scanned_at", Types.TimestampType.withoutZone()),
          optional(6, "weight", Types.DoubleType.get()),
          optional(7, "note", Types.StringType.get()));
  private static Payload file;

  @BeforeAll
  static void writeFile(@TempDir Path directory) throws SQLException {
    Path path = directory.resolve("scans.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          COPY (SELECT range::INTEGER AS id, [NULL, 'Zeebrugge', 'Århus'][1 + abs(range) %% 3] AS port,
                  (range * 0.25)::DECIMAL(12, 2) AS amount, (range * 0.25)::DECIMAL(30, 2) AS total,
                  TIMESTAMP '1970-01-03 12:00' + to_seconds(range) AS scanned_at,
                  range::DOUBLE AS weight, NULL::VARCHAR AS note
                FROM range(-3000, 3000))
          TO '%s' (FIELD_IDS {id: 1, port: 2, amount: 3, total: 4, scanned_at: 5, weight: 6, note: 7},
                   ROW_GROUP_SIZE 2048)
          """
              .formatted(path));
    }
    file = Payload.ofFile(path);
  }

  @Test
  void combinesRowGroupsAndDerivesPartition() {
    FileMetrics metrics =
        FileMetrics.ofParquet(
            file, PartitionSpec.builderFor(SCHEMA).day("scanned_at").identity("note").build());
    assertThat(metrics.rowCount()).isEqualTo(6000);
    assertThat(metrics.splitOffsets()).hasSize(3).startsWith(4L);
    assertThat(metrics.partition()).containsExactly(encodeInteger(2), null);
    assertThat(metrics.columns())
        .extracting(
            column ->
                column.nullCount()
                    + " "
                    + formatBound(column, column.lowerBound())
                    + " "
                    + formatBound(column, column.upperBound()))
        .containsExactly(
            "0 -3000 2999",
            "2000 Zeebrugge Århus",
            "0 -750.00 749.75",
            "0 -750.00 749.75",
            "0 213000000000 218999000000",
            "0 null null",
            "6000 null null");
  }

  @Test
  void refusesPartitionThatStatisticsDoNotProve() {
    PartitionSpec bucketSpec = PartitionSpec.builderFor(SCHEMA).bucket("id", 1).build();
    assertFailure(() -> FileMetrics.ofParquet(file, bucketSpec), INVALID_INPUT, "id_bucket");
    assertThat(FileMetrics.ofParquet(file, bucketSpec, List.of(0)).partition())
        .containsExactly(encodeInteger(0));
    assertFailure(
        () ->
            FileMetrics.ofParquet(
                file, PartitionSpec.builderFor(SCHEMA).hour("scanned_at").build()),
        INVALID_INPUT,
        "scanned_at_hour");
  }

  @Test
  void refusesOtherTypeAndOtherFormat() {
    PartitionSpec spec =
        PartitionSpec.builderFor(new Schema(optional(1, "id", Types.DateType.get()))).build();
    assertFailure(() -> FileMetrics.ofParquet(file, spec), INVALID_INPUT, "column 'id'");
    for (int sizeBytes : new int[] {0, 3, 100}) {
      assertFailure(
          () -> FileMetrics.ofParquet(file.slice(0, sizeBytes), spec),
          INVALID_INPUT,
          "not a Parquet file");
    }
  }

  private static ByteBuffer encodeInteger(int value) {
    return Conversions.toByteBuffer(Types.IntegerType.get(), value);
  }

  private static String formatBound(FileMetrics.Column column, ByteBuffer bound) {
    return String.valueOf(
        Conversions.<Object>fromByteBuffer(SCHEMA.findType(column.fieldId()), bound));
  }

  @Test
  void refusesNullsInRequiredColumnAndMissingRequiredColumn() {
    assertThat(readMetricsWith(SCHEMA.findField("id").asRequired()).rowCount()).isEqualTo(6000);
    assertFailure(
        () -> readMetricsWith(SCHEMA.findField("port").asRequired()),
        INVALID_INPUT,
        "'port' is required");
    Types.NestedField added = optional(8, "fee", Types.LongType.get());
    assertThat(readMetricsWith(added).rowCount()).isEqualTo(6000);
    assertFailure(
        () -> readMetricsWith(added.asRequired()), INVALID_INPUT, "required column 'fee'");
  }

  private static FileMetrics readMetricsWith(Types.NestedField field) {
    List<Types.NestedField> fields = new ArrayList<>(SCHEMA.columns());
    fields.removeIf(other -> other.fieldId() == field.fieldId());
    fields.add(field);
    return FileMetrics.ofParquet(file, PartitionSpec.builderFor(new Schema(fields)).build());
  }
}
