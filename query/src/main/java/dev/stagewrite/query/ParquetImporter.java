package dev.stagewrite.query;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.encoder.OutputTypes;
import dev.stagewrite.parquet.encoder.ResultWriter;
import dev.stagewrite.planner.source.InputListing;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.ParquetSource;
import dev.stagewrite.planner.source.ReadOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/**
 * Stages Parquet files that another program wrote. They are read as the input of a query is, and
 * their rows are encoded again, so the staged files have the table's field ids, types, partitioning
 * and statistics, whatever the originals declare.
 */
public final class ParquetImporter {
  private static final String INPUT_NAME = "FILE";
  private static final Environment LOCAL_FILES = Environment.of(new LocalObjectStore());

  private ParquetImporter() {}

  /** Returns the Iceberg columns of a local Parquet file, with provisional ids. */
  public static Schema readSchema(Engine engine, Path file) {
    return readSchema(engine, file, /* keepsNanoseconds= */ false);
  }

  /** As above; {@code keepsNanoseconds} needs a table of format version 3. */
  public static Schema readSchema(Engine engine, Path file, boolean keepsNanoseconds) {
    return scanFile(
        file,
        pinFile(file, new ReadOptions(keepsNanoseconds, name -> false)).withFiles(List.of()),
        sql -> OutputTypes.toSchema(engine, sql, keepsNanoseconds));
  }

  /** Returns the number of rows in local Parquet files. */
  public static long countRows(List<Path> files) {
    return describeFiles(files).stream()
        .map(
            file ->
                ParquetFooter.read(
                    LOCAL_FILES.store(), file.location(), file.etag(), file.sizeBytes()))
        .mapToLong(footer -> footer.getMetadata().getNum_rows())
        .sum();
  }

  /**
   * Writes the rows of local Parquet files to {@code attempt}. Columns are matched by name; a file
   * that does not fit the schema of {@code job}, or that is named twice, is refused.
   */
  public static void stageFiles(Engine engine, List<Path> files, Job job, Attempt attempt) {
    mapFiles(
        files,
        job.getSpec().schema(),
        TableProperties.supportsNanoseconds(job.getPlan()),
        sql -> {
          ResultWriter.writeResult(engine, sql, job, attempt);
          return sql;
        });
  }

  /** Applies {@code action} to a query of each file's rows, for a table with {@code schema}. */
  public static <T> List<T> mapFiles(
      List<Path> files, Schema schema, boolean keepsNanoseconds, Function<String, T> action) {
    describeFiles(files);
    ReadOptions options = new ReadOptions(keepsNanoseconds, name -> isString(schema, name));
    List<T> results = new ArrayList<>();
    for (Path file : files) {
      PinnedInput input = pinFile(file, options);
      results.add(
          scanFile(
              file,
              input,
              sql -> {
                checkFieldsPresent("", schema.columns(), input.toRowType());
                return action.apply(convertDirectoryValues(sql, input, schema));
              }));
    }
    return results;
  }

  private static List<ObjectInfo> describeFiles(List<Path> files) {
    List<ObjectInfo> objects = new ArrayList<>();
    for (Path file : files) {
      objects.add(
          LOCAL_FILES
              .store()
              .headObject(Location.of(file))
              .orElseThrow(
                  () ->
                      StagewriteException.ofInvalidInput(
                          "%s does not exist or is not a regular file", file)));
    }
    InputListing.checkDistinct(INPUT_NAME, objects);
    return objects;
  }

  private static PinnedInput pinFile(Path file, ReadOptions options) {
    InputSource source =
        new ParquetSource(
            LOCAL_FILES, INPUT_NAME, List.of(), describeFiles(List.of(file)), options);
    PinnedInput input = source.pinInput(List.of());
    source.checkColumns(input.listColumnNames());
    return input;
  }

  private static boolean isString(Schema schema, String columnName) {
    Types.NestedField field = schema.asStruct().caseInsensitiveField(columnName);
    return field != null && field.type() instanceof Types.StringType;
  }

  /**
   * One path alone does not show that {@code month=01} or {@code month=NULL} is not text. {@code
   * zip=01067} is.
   */
  private static String convertDirectoryValues(String sql, PinnedInput input, Schema schema) {
    StringJoiner replacements = new StringJoiner(", ", " REPLACE (", ")").setEmptyValue("");
    for (InputFile file : input.files()) {
      file.partitionValues()
          .forEach(
              (name, text) -> {
                String value = text == null || text.isEmpty() ? "NULL" : text;
                if (!isString(schema, name) && value.matches("(?i)null|0?[0-9]|[1-9][0-9]*")) {
                  replacements.add(value + " AS " + Sql.quoteIdentifier(name));
                }
              });
    }
    return "SELECT *" + replacements + " FROM (" + sql + ")";
  }

  /** The writer would fill a missing column or struct field with NULL. */
  private static void checkFieldsPresent(
      String prefix, List<Types.NestedField> expectedFields, SqlType actual) {
    for (Types.NestedField field : expectedFields) {
      String name = prefix + field.name();
      SqlType type =
          actual.getChildren().stream()
              .filter(child -> child.name().equalsIgnoreCase(field.name()))
              .findFirst()
              .orElseThrow(
                  () ->
                      StagewriteException.ofInvalidInput("Column '%s' of the job is missing", name))
              .type();
      if (field.type().isNestedType() && !type.getChildren().isEmpty()) {
        checkFieldsPresent(name + ".", field.type().asNestedType().fields(), type);
      }
    }
  }

  /** Applies {@code action} to a query of the rows of {@code input}, which is {@code file}. */
  private static <T> T scanFile(Path file, PinnedInput input, Function<String, T> action) {
    try (FetchedInput fetched =
        new InputFetcher(LOCAL_FILES, ScratchDirectory.getDefaultRoot())
            .fetchInput(input, input.listColumnNames())) {
      try {
        return action.apply(fetched.getSelectSql());
      } catch (StagewriteException e) {
        StagewriteException cause = fetched.explainFailure(e);
        throw new StagewriteException(
            cause.getCode(),
            "Cannot import " + file + ": " + StagewriteException.describeFailure(cause),
            e);
      }
    }
  }
}
