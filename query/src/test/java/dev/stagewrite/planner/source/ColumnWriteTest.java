package dev.stagewrite.planner.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.engine.ColumnSource;
import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.parquet.encoder.EncodedFile;
import dev.stagewrite.parquet.encoder.FileOptions;
import dev.stagewrite.parquet.encoder.OutputTypes;
import dev.stagewrite.parquet.encoder.ResultWriter;
import dev.stagewrite.parquet.scan.DirectReader;
import dev.stagewrite.parquet.scan.ScanRequest;
import dev.stagewrite.planner.source.RandomParquetFile.FooterKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A direct scan that is encoded by column gives the rows of one that is encoded from vectors. */
class ColumnWriteTest extends InputTestBase {
  private static final int CASE_COUNT = Integer.getInteger("stagewrite.cases", 400) / 20;
  private static final String NAME = "input.parquet";

  /** Records whether the writer read vectors, and can withhold the columns. */
  private static final class ObservedSource implements ChunkSource {
    private final ChunkSource source;
    private final boolean offersColumns;
    private boolean hasReadVectors;

    ObservedSource(ChunkSource source, boolean offersColumns) {
      this.source = source;
      this.offersColumns = offersColumns;
    }

    @Override
    public List<SqlType.Field> getColumns() {
      return source.getColumns();
    }

    @Override
    public void readChunks(ResultStream.ChunkConsumer consumer) {
      hasReadVectors = true;
      source.readChunks(consumer);
    }

    @Override
    public @Nullable ColumnSource openColumns() {
      return offersColumns ? source.openColumns() : null;
    }
  }

  /** {@code content} is the digest of the files' rows in order, or the message of the failure. */
  private record Outcome(String content, boolean hasReadVectors) {}

  private Outcome writeRows(
      List<String> names,
      @Nullable BitSet keptRows,
      Function<Schema, PartitionSpec> createSpec,
      boolean offersColumns)
      throws IOException {
    PinnedInput input = fixture.openInput(NAME).pinInput(List.of());
    try (FetchedInput fetched = fixture.fetcher.fetchInput(input, Set.copyOf(names))) {
      ScanRequest scan = ScanRequest.findScan(fetched, List.of()).orElseThrow();
      Map<String, String> sourceNames = new LinkedHashMap<>();
      names.forEach(name -> sourceNames.put(name, name));
      ObservedSource source =
          new ObservedSource(
              new DirectReader(fixture.engine, scan.file(), sourceNames, keptRows, scan.filters()),
              offersColumns);
      Schema schema =
          TypeUtil.assignIncreasingFreshIds(
              OutputTypes.toSchema(fixture.engine, fetched.getSelectSql()));
      List<EncodedFile> files = new ArrayList<>();
      try (ResultWriter writer =
          new ResultWriter(source, FileOptions.of(createSpec.apply(schema), 1 << 27), files::add)) {
        writer.writeRows(source);
        writer.finishFiles();
      } catch (StagewriteException e) {
        return new Outcome("failure: " + e.getMessage(), source.hasReadVectors);
      }
      return new Outcome(digestFiles(files), source.hasReadVectors);
    }
  }

  private String digestFiles(List<EncodedFile> files) throws IOException {
    List<Object> digests = new ArrayList<>();
    for (EncodedFile file : files) {
      Path path = fixture.engine.getDirectory().resolve("output.parquet");
      Files.copy(file.payload().openStream(), path, StandardCopyOption.REPLACE_EXISTING);
      digests.add(
          fixture.engine.query(
              "SELECT count(*) || ' ' || sum(hash(r::VARCHAR)) FROM read_parquet('%s', file_row_number = true) r"
                  .formatted(path),
              row -> row.getString(1)));
      digests.add(
          fixture.engine.query(
              "SELECT (stats_min_value, stats_max_value, stats_null_count)::VARCHAR FROM parquet_metadata('%s')"
                  .formatted(path),
              row -> row.getString(1)));
      file.metrics()
          .partition()
          .forEach(
              value ->
                  digests.add(
                      value == null ? "NULL" : Arrays.toString(ByteBuffers.toByteArray(value))));
    }
    return digests.toString();
  }

  private List<String> listColumnNames() {
    return List.copyOf(fixture.openInput(NAME).pinInput(List.of()).listColumnNames());
  }

  /** Returns the content, after checking that both ways are taken and agree. */
  private String compareWrites(
      List<String> names, @Nullable BitSet keptRows, Function<Schema, PartitionSpec> createSpec)
      throws IOException {
    String expected = writeRows(names, keptRows, createSpec, false).content();
    assertThat(writeRows(names, keptRows, createSpec, true))
        .as("columns %s", names)
        .isEqualTo(new Outcome(expected, false));
    return expected;
  }

  private static PartitionSpec createUnpartitionedSpec(Schema schema) {
    return PartitionSpec.builderFor(schema).build();
  }

  private static BitSet chooseRows(Random random, int rowCount, double keptFraction) {
    BitSet rows = new BitSet();
    for (int row = 0; row < rowCount; row++) {
      rows.set(row, random.nextDouble() < keptFraction);
    }
    return rows;
  }

  @Test
  void writesRandomFilesAsVectorsDo() throws IOException {
    int writtenCount = 0;
    for (int seed = 0; seed < CASE_COUNT; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      int rowCount = List.of(1, 70, 4097, 13_000).get(random.nextInt(4));
      RandomParquetFile.writeFile(
          fixture.root.resolve(NAME), random, rowCount, FooterKey.SPARK_VERSION);
      BitSet rows = chooseRows(random, rowCount, List.of(0.001, 0.4, 0.97, 1.0).get(seed % 4));
      for (String name : listColumnNames()) {
        String expected =
            writeRows(List.of(name), rows, ColumnWriteTest::createUnpartitionedSpec, false)
                .content();
        Outcome actual =
            writeRows(List.of(name), rows, ColumnWriteTest::createUnpartitionedSpec, true);
        assertThat(actual.content()).as("seed %d, column %s", seed, name).isEqualTo(expected);
        writtenCount += actual.hasReadVectors() || expected.startsWith("failure") ? 0 : 1;
      }
    }
    assertThat(writtenCount).isGreaterThan(CASE_COUNT);
  }

  @Test
  void writesSeveralPagesOfEachEncoding() throws IOException {
    fixture.writeParquet(
        NAME,
        """
        SELECT v, v * 7919 % 50021 AS repeated, ['b', 'a', NULL][1 + v % 3] AS label,
          if(v % 5 = 0, NULL, md5(v::VARCHAR)[:v % 30]) AS text, 'é' || text AS accented,
          'a long entry of a dictionary ' || v % 700 AS entry, (v * 1.5)::DECIMAL(30, 2) AS wide
        FROM range(130000) r(v)""",
        "ROW_GROUP_SIZE 50000");
    for (double keptFraction : List.of(0.3, 0.97)) {
      BitSet rows = chooseRows(new Random(1), 130_000, keptFraction);
      assertThat(compareWrites(listColumnNames(), rows, ColumnWriteTest::createUnpartitionedSpec))
          .startsWith("[[" + rows.cardinality() + " ");
    }
  }

  private static PartitionSpec createSpec(Types.NestedField... fields) {
    return createUnpartitionedSpec(new Schema(fields));
  }

  @Test
  void convertsToTheTypesOfTheTable() throws IOException {
    fixture.writeParquet(
        NAME,
        "SELECT v::SMALLINT AS a, nullif(v, 7)::INTEGER AS b, v::FLOAT AS c FROM range(9000) r(v)");
    PartitionSpec spec =
        createSpec(
            Types.NestedField.optional(
                1,
                "absent",
                Types.StructType.of(
                    Types.NestedField.optional(5, "x", Types.LongType.get()),
                    Types.NestedField.optional(6, "y", Types.LongType.get()))),
            Types.NestedField.optional(2, "a", Types.DecimalType.of(30, 2)),
            Types.NestedField.required(3, "b", Types.LongType.get()),
            Types.NestedField.optional(4, "c", Types.DoubleType.get()));
    assertThat(compareWrites(listColumnNames(), null, unused -> spec))
        .isEqualTo("failure: Column 'b' is required, but has a NULL value");
    BitSet rows = new BitSet();
    rows.set(0, 9000);
    rows.clear(7);
    assertThat(compareWrites(listColumnNames(), rows, unused -> spec)).startsWith("[[8999 ");
  }

  @Test
  void writesColumnsOnlyIfTheKeptRowsHaveOnePartition() throws IOException {
    fixture.writeParquet(
        NAME,
        """
        SELECT v, TIMESTAMP '2027-01-01' + to_seconds(v) AS time, NULL::INTEGER AS absent,
          if(v = 59999, 'b', 'a') AS label, if(v = 30000, NULL, 5) AS number
        FROM range(60000) r(v)""");
    Function<Schema, PartitionSpec> createSpec =
        schema ->
            PartitionSpec.builderFor(schema)
                .day("time")
                .identity("absent")
                .identity("label")
                .bucket("number", 4)
                .truncate("number", 2)
                .build();
    for (int exceptionalRow : List.of(30_000, 59_999)) {
      BitSet rows = new BitSet();
      rows.set(0, 59_999);
      rows.clear(30_000);
      assertThat(compareWrites(listColumnNames(), rows, createSpec)).startsWith("[[59998 ");
      rows.set(exceptionalRow);
      assertThat(writeRows(listColumnNames(), rows, createSpec, true))
          .isEqualTo(writeRows(listColumnNames(), rows, createSpec, false));
    }
  }

  @Test
  void refusesInvalidUtf8() throws IOException {
    for (String prefix : List.of("", "longer than an inline string ")) {
      Path path =
          fixture.writeParquet(
              NAME,
              "SELECT unnest(['a', 'm%sXX', 'z']) AS note".formatted(prefix),
              "COMPRESSION uncompressed");
      Files.writeString(path, Files.readString(path, ISO_8859_1).replace("XX", "XÃ"), ISO_8859_1);
      assertThat(compareWrites(List.of("note"), null, ColumnWriteTest::createUnpartitionedSpec))
          .contains(NAME, "'note'", "UTF-8");
    }
  }

  @Test
  void readsVectorsIfRowsMayBeLarge() throws IOException {
    fixture.writeParquet(
        NAME, "SELECT if(v = 7, repeat('x', 5000), 'y') AS note FROM range(9000) r(v)");
    assertThat(
            writeRows(List.of("note"), null, ColumnWriteTest::createUnpartitionedSpec, true)
                .hasReadVectors())
        .isTrue();
  }
}
