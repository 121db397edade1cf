package dev.stagewrite.query.output;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.engine.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;

/**
 * Stages Parquet files that another program wrote. Their rows are encoded again, so the staged
 * files have the table's field ids, types, partitioning and statistics, whatever the originals
 * declare.
 */
public final class ParquetImporter {

  private ParquetImporter() {}

  /** Returns the Iceberg columns of a local Parquet file, with provisional ids. */
  public static Schema readSchema(Engine engine, Path file) {
    return scanFile(engine, file, sql -> OutputTypes.toSchema(engine, sql));
  }

  /** Returns the number of rows in local Parquet files. */
  public static long countRows(Engine engine, List<Path> files) {
    Function<String, Long> counter =
        sql -> engine.query("SELECT count(*) FROM (" + sql + ")", row -> row.getLong(1)).get(0);
    return files.stream().mapToLong(file -> scanFile(engine, file, counter)).sum();
  }

  /**
   * Writes the rows of local Parquet files to {@code attempt}. Columns are matched by name; a file
   * that does not fit the schema of {@code spec} is refused.
   */
  public static void stageFiles(
      Engine engine, List<Path> files, PartitionSpec spec, Attempt attempt) {
    for (Path file : files) {
      scanFile(
          engine,
          file,
          sql -> {
            checkColumnsPresent(spec.schema(), OutputTypes.toSchema(engine, sql));
            ResultWriter.writeResult(engine, sql, spec, attempt);
            return file;
          });
    }
  }

  /** The writer would fill a missing column or struct field with NULL. */
  private static void checkColumnsPresent(Schema expected, Schema actual) {
    for (String name : TypeUtil.indexNameById(expected.asStruct()).values()) {
      if (actual.caseInsensitiveFindField(name) == null) {
        throw StagewriteException.ofInvalidInput("Column '%s' of the job is missing", name);
      }
    }
  }

  /**
   * Applies {@code action} to a query of the file's rows. The engine reads only its own directory,
   * so the file is copied there.
   */
  private static <T> T scanFile(Engine engine, Path file, Function<String, T> action) {
    if (!Files.isRegularFile(file)) {
      throw StagewriteException.ofInvalidInput("%s does not exist or is not a regular file", file);
    }
    Path copy = engine.getDirectory().resolve("import-" + UUID.randomUUID() + ".parquet");
    try {
      Files.copy(file, copy);
      checkPrecisions(engine, copy);
      return action.apply(
          "SELECT * FROM read_parquet(" + Sql.quoteLiteral(copy) + ", hive_partitioning = false)");
    } catch (IOException e) {
      throw new StagewriteException(ErrorCode.FAILURE, "Cannot copy " + file + ": " + e, e);
    } catch (StagewriteException e) {
      throw new StagewriteException(
          e.getCode(),
          "Cannot import "
              + file
              + ": "
              + StagewriteException.describeFailure(e).replace(copy.toString(), file.toString()),
          e);
    } finally {
      ScratchDirectory.deleteRecursively(copy);
    }
  }

  /** DuckDB would read a wider decimal as DOUBLE, and lose digits. */
  private static void checkPrecisions(Engine engine, Path file) {
    List<String> columns =
        engine.query(
            "SELECT name FROM parquet_schema("
                + Sql.quoteLiteral(file)
                + ") WHERE \"precision\" > "
                + Column.MAXIMUM_DECIMAL_PRECISION,
            row -> row.getString(1));
    if (!columns.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' is a decimal of more than %d digits, which Iceberg cannot store",
          columns.get(0), Column.MAXIMUM_DECIMAL_PRECISION);
    }
  }
}
