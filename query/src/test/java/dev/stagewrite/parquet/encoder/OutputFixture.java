package dev.stagewrite.parquet.encoder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.Sql;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.PartitionSpec;

/**
 * An engine, and methods that encode a query and read the files back with DuckDB's Parquet reader.
 */
final class OutputFixture implements AutoCloseable {
  final Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1);
  boolean hasDeltaEncodings;
  private int fileCount;

  PartitionSpec.Builder startSpec(String sql) {
    return PartitionSpec.builderFor(
        SchemaAssigner.assignDefinition(
                OutputTypes.toSchema(engine, sql), List.of(), WriteMode.OVERWRITE, Optional.empty())
            .parseSpec()
            .schema());
  }

  List<EncodedFile> encodeFiles(String sql) {
    return encodeFiles(sql, startSpec(sql).build());
  }

  List<EncodedFile> encodeFiles(String sql, PartitionSpec spec) {
    return encodeFiles(sql, spec, ResultWriter.DEFAULT_TARGET_FILE_SIZE_BYTES);
  }

  List<EncodedFile> encodeFiles(String sql, PartitionSpec spec, long targetFileSizeBytes) {
    List<EncodedFile> files = new ArrayList<>();
    ResultWriter.encodeResult(
        engine,
        sql,
        new FileOptions(spec, targetFileSizeBytes, hasDeltaEncodings, false),
        files::add);
    return files;
  }

  /** Saves the files, and returns their paths as a list literal. */
  String saveFiles(List<EncodedFile> files) {
    List<Path> paths = new ArrayList<>();
    for (EncodedFile file : files) {
      Path path = engine.getDirectory().resolve(fileCount++ + ".parquet");
      try (InputStream content = file.payload().openStream()) {
        Files.copy(content, path);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      paths.add(path);
    }
    return Sql.quoteList(paths);
  }

  List<String> queryTexts(String sql) {
    return engine.query(sql, row -> row.getString(1));
  }

  /** Compares rows as text, which tells the two zeros apart. */
  void assertSameRows(List<EncodedFile> files, String expectedSql) {
    engine.execute(
        "CREATE OR REPLACE TABLE actual_rows AS SELECT t::VARCHAR AS text FROM read_parquet("
            + saveFiles(files)
            + ") t");
    engine.execute(
        "CREATE OR REPLACE TABLE expected_rows AS SELECT t::VARCHAR AS text FROM ("
            + expectedSql
            + ") t");
    assertThat(
            queryTexts(
                "SELECT left(text, 1000) FROM (FROM expected_rows EXCEPT ALL FROM actual_rows) LIMIT 3"))
        .as("missing rows")
        .isEmpty();
    assertThat(queryTexts("SELECT count(*) FROM actual_rows"))
        .isEqualTo(queryTexts("SELECT count(*) FROM expected_rows"));
  }

  @Override
  public void close() {
    engine.close();
  }
}
