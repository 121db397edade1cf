package dev.stagewrite.query;

import static dev.stagewrite.core.ErrorCode.INVALID_INPUT;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.storage.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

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
  void refusesPartitionValueThatDiffersFromProvenOne() {
    PartitionSpec spec =
        PartitionSpec.builderFor(SCHEMA).day("scanned_at").identity("note").build();
    assertThat(FileMetrics.ofParquet(file, spec, Arrays.asList(2, null)))
        .isEqualTo(FileMetrics.ofParquet(file, spec));
    assertFailure(
        () -> FileMetrics.ofParquet(file, spec, Arrays.asList(3, null)),
        INVALID_INPUT,
        "scanned_at_day");
    assertFailure(
        () -> FileMetrics.ofParquet(file, spec, Arrays.asList(null, null)),
        INVALID_INPUT,
        "scanned_at_day");
    assertFailure(
        () -> FileMetrics.ofParquet(file, spec, List.of(2, "text")), INVALID_INPUT, "'note'");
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

  @ParameterizedTest
  @CsvSource({"uncompressed, v1", "snappy, v1", "zstd, v2", "gzip, v1", "lz4_raw, v1"})
  void refusesNullInRequiredNestedField(String codec, String version, @TempDir Path directory)
      throws SQLException, IOException {
    Schema schema =
        new Schema(
            optional(1, "box", Types.StructType.of(required(4, "height", Types.LongType.get()))),
            optional(
                2,
                "items",
                Types.ListType.ofRequired(
                    5, Types.StructType.of(optional(6, "code", Types.LongType.get())))),
            required(
                3,
                "rates",
                Types.MapType.ofRequired(7, 8, Types.LongType.get(), Types.LongType.get())));
    PartitionSpec spec = PartitionSpec.builderFor(schema).build();
    List<String> names = List.of("box.height", "items.element", "rates", "rates.value");
    for (int nullIndex = -1; nullIndex < names.size(); nullIndex++) {
      Path path = directory.resolve(nullIndex + ".parquet");
      try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
          Statement statement = connection.createStatement()) {
        statement.execute(
            """
            COPY (SELECT if(v %% 3 = 0, NULL, {height: if(fault = 0, NULL, v)}) AS box,
                    if(v %% 7 = 0, NULL, [if(fault = 1, NULL, {code: nullif(v %% 2, 0)})][:v %% 4]) AS items,
                    if(fault = 2, NULL, if(v < 3000, MAP {}, MAP {v: if(fault = 3, NULL, v)})) AS rates
                  FROM (SELECT range AS v, if(v = 4999, %d, -1) AS fault FROM range(5001)))
            TO '%s' (COMPRESSION %s, PARQUET_VERSION %s, ROW_GROUP_SIZE 2048, FIELD_IDS {
              box: {__duckdb_field_id: 1, height: 4},
              items: {__duckdb_field_id: 2, element: {__duckdb_field_id: 5, code: 6}},
              rates: {__duckdb_field_id: 3, key: 7, value: 8}})"""
                .formatted(nullIndex, path, codec, version));
      }
      Payload payload = Payload.of(Files.readAllBytes(path));
      if (nullIndex < 0) {
        assertThat(FileMetrics.ofParquet(payload, spec).rowCount()).isEqualTo(5001);
      } else {
        assertFailure(
            () -> FileMetrics.ofParquet(payload, spec),
            INVALID_INPUT,
            "'" + names.get(nullIndex) + "' is required");
      }
    }
  }

  @ParameterizedTest
  @EnumSource(WriterVersion.class)
  void refusesNullInRequiredColumnWithoutStatistics(WriterVersion version, @TempDir Path directory)
      throws IOException {
    MessageType type =
        MessageTypeParser.parseMessageType(
            "message row { optional int64 id = 1; optional group codes (LIST) = 2 { repeated group list { optional int64 element = 3; } } }");
    PartitionSpec spec =
        PartitionSpec.builderFor(
                new Schema(
                    required(1, "id", Types.LongType.get()),
                    optional(2, "codes", Types.ListType.ofRequired(3, Types.LongType.get()))))
            .build();
    for (String nullName : List.of("", "id", "codes.element")) {
      Path path = directory.resolve(nullName + "0.parquet");
      try (ParquetWriter<Group> writer =
          ExampleParquetWriter.builder(new LocalOutputFile(path))
              .withConf(new Configuration(false))
              .withType(type)
              .withWriterVersion(version)
              .withCompressionCodec(CompressionCodecName.ZSTD)
              .withStatisticsEnabled(false)
              .withPageRowCountLimit(200)
              .build()) {
        for (long id = 0; id < 1003; id++) {
          Group row = new SimpleGroup(type);
          if (id < 1002 || !nullName.equals("id")) {
            row.add("id", id);
          }
          Group codes = row.addGroup("codes");
          for (int index = 0; index < id % 4; index++) {
            codes.addGroup("list").add("element", id);
          }
          if (id == 1002 && nullName.equals("codes.element")) {
            codes.addGroup("list");
          }
          writer.write(row);
        }
      }
      Payload payload = Payload.of(Files.readAllBytes(path));
      if (nullName.isEmpty()) {
        assertThat(FileMetrics.ofParquet(payload, spec).rowCount()).isEqualTo(1003);
      } else {
        assertFailure(
            () -> FileMetrics.ofParquet(payload, spec),
            INVALID_INPUT,
            "'" + nullName + "' is required");
      }
    }
  }
}
