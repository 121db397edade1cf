package dev.stagewrite.parquet.encoder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.query.ParquetImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetImporterTest {
  private final OutputFixture fixture = new OutputFixture();
  private final Environment environment = Environment.of(new InMemoryObjectStore());
  @TempDir private Path directory;

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  private Path writeFile(String name, String sql, String options) throws IOException {
    Path path = fixture.engine.getDirectory().resolve("source.parquet");
    fixture.engine.execute(
        "COPY (" + sql + ") TO " + Sql.quoteLiteral(path) + " (FORMAT parquet" + options + ")");
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.move(path, directory.resolve(name));
  }

  private List<StagedFile> stageFiles(PartitionSpec spec, Path... files) {
    Job job =
        new JobOpener(Table.at(environment, Location.parse("s3://bucket/table")))
            .openJob(
                "job",
                Map.of(),
                head -> JobDefinition.of(WriteMode.OVERWRITE, TableDefinition.of(spec), 1))
            .job();
    Attempt attempt = job.startAttempt(0);
    ParquetImporter.stageFiles(fixture.engine, List.of(files), job, attempt);
    return attempt.stageFragment().orElseThrow().files();
  }

  @Test
  void stagesFilesWithoutFieldIdsOrWithOthers() throws IOException {
    Path withoutIds =
        writeFile(
            "it's [1]*.parquet", "SELECT i AS id, 'k' || i % 2 AS key FROM range(4) r(i)", "");
    Path withOtherIds =
        writeFile(
            "other.parquet", "SELECT 'k2' AS key, 9::INT AS id", ", FIELD_IDS {key: 1, id: 2}");
    Schema schema = ParquetImporter.readSchema(fixture.engine, withoutIds);
    assertThat(schema.asStruct())
        .hasToString("struct<1: id: optional long, 2: key: optional string>");

    List<StagedFile> staged =
        stageFiles(
            PartitionSpec.builderFor(schema).identity("key").build(), withoutIds, withOtherIds);

    assertThat(staged)
        .map(
            file ->
                UTF_8.decode(file.metrics().partition().get(0).duplicate())
                    + " "
                    + Conversions.fromByteBuffer(
                        Types.LongType.get(), file.metrics().columns().get(0).upperBound()))
        .containsExactlyInAnyOrder("k0 2", "k1 3", "k2 9");
    fixture.assertSameRows(
        staged.stream()
            .map(
                file ->
                    new EncodedFile(
                        Payload.of(
                            environment.store().getObject(file.location()).orElseThrow().content()),
                        file.metrics()))
            .toList(),
        "FROM (VALUES (0, 'k0'), (1, 'k1'), (2, 'k0'), (3, 'k1'), (9, 'k2')) v(id, key)");
  }

  @Test
  void refusesFileThatLacksColumnOrStructField() throws IOException {
    PartitionSpec spec = fixture.startSpec("SELECT 1 AS id, [{net: 1, tax: 2}] AS lines").build();
    Path complete =
        writeFile("complete.parquet", "SELECT [{TAX: 2, net: 1}] AS Lines, 1 AS ID", "");
    Path withoutColumn = writeFile("a.parquet", "SELECT [{net: 1, tax: 2}] AS lines", "");
    Path withoutField = writeFile("b.parquet", "SELECT 1 AS id, [{net: 1}] AS lines", "");

    assertThatThrownBy(() -> stageFiles(spec, complete, withoutColumn))
        .hasMessageContainingAll("a.parquet", "'id' of the job is missing");
    assertThatThrownBy(() -> stageFiles(spec, withoutField))
        .hasMessageContaining("'lines.element.tax' of the job is missing");
    assertThat(stageFiles(spec, complete)).hasSize(1);
  }

  @Test
  void refusesFilesByName() throws IOException {
    PartitionSpec spec = fixture.startSpec("SELECT 1 AS id").build();
    Map.of(
            writeFile("text.parquet", "SELECT 'one' AS id", ""),
            "Column 'id' has type string",
            writeFile("extra.parquet", "SELECT 1 AS id, 2 AS extra", ""),
            "Column 'extra'",
            Files.writeString(directory.resolve("rows.csv"), "id\n1\n2\n3\n4\n5\n6\n"),
            "PAR1",
            directory.resolve("absent.parquet"),
            "does not exist")
        .forEach(
            (file, expected) ->
                assertThatThrownBy(() -> stageFiles(spec, file))
                    .hasMessageContaining(file.toString())
                    .hasMessageContaining(expected)
                    .hasMessageNotContaining("import-"));
  }

  @Test
  void refusesDirectoryCodeWhoseLeadingZeroWouldBeLost() throws IOException {
    Schema schema =
        ParquetImporter.readSchema(
            fixture.engine, writeFile("zip=10115/0.parquet", "SELECT 1 AS id", ""));
    Path file = writeFile("zip=01067/0.parquet", "SELECT 2 AS id", "");
    assertThatThrownBy(() -> stageFiles(PartitionSpec.builderFor(schema).build(), file))
        .hasMessageContainingAll("zip=01067", "'zip'");
  }

  @Test
  void readsDirectoryColumnsInTheTypesOfTheJob() throws IOException {
    Path first = writeFile("depot=007/month=12/0.parquet", "SELECT 1 AS id", "");
    Path second = writeFile("depot=12/month=01/0.parquet", "SELECT 2 AS id", "");
    Schema schema = ParquetImporter.readSchema(fixture.engine, first);
    assertThat(schema.asStruct())
        .hasToString(
            "struct<1: id: optional int, 2: depot: optional string, 3: month: optional long>");
    fixture.assertSameRows(
        stageFiles(PartitionSpec.builderFor(schema).build(), first, second).stream()
            .map(
                file ->
                    new EncodedFile(
                        Payload.of(environment.store().readObject(file.location())),
                        file.metrics()))
            .toList(),
        "FROM (VALUES (1, '007', 12), (2, '12', 1)) v(id, depot, month)");
  }

  @Test
  void refusesRepeatedFileAndRepeatedColumnName() throws IOException {
    PartitionSpec spec = fixture.startSpec("SELECT 1 AS rate, 2 AS rate_1").build();
    Path file = writeFile("0.parquet", "SELECT 1 AS rate, 2 AS late", "");
    assertThatThrownBy(() -> stageFiles(spec, file, file)).hasMessageContaining("twice");
    Files.writeString(file, Files.readString(file, ISO_8859_1).replace("late", "rate"), ISO_8859_1);
    assertThatThrownBy(() -> stageFiles(spec, file))
        .hasMessageContaining("two columns named 'rate'");
  }
}
