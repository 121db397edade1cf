package dev.stagewrite.input.fetch;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.FieldMapping;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.input.InputDelete;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Finds the indexes of the deleted rows of some data files. Every kind of delete becomes a bitmap,
 * so that the query's scan needs no join, which could reorder its rows.
 */
public final class DeletedRows {

  private static final String FILE_INDEX_NAME = "stagewrite_file_index";
  private static final String SCOPE_NAME = "stagewrite_scope";
  private static final String SEQUENCE_NAME = "stagewrite_sequence_number";
  private static final List<Column> POSITION_COLUMNS =
      List.of(new Column("file_path", "VARCHAR"), new Column("pos", "BIGINT"));

  private final InputFetcher fetcher;
  private final PinnedInput input;
  private final List<BitSet> bitmaps;

  private DeletedRows(InputFetcher fetcher, PinnedInput input) {
    this.fetcher = fetcher;
    this.input = input;
    bitmaps = Stream.generate(BitSet::new).limit(input.files().size()).toList();
  }

  /** Returns a bitmap for each file of {@code input}. */
  public static List<BitSet> readBitmaps(InputFetcher fetcher, PinnedInput input) {
    DeletedRows rows = new DeletedRows(fetcher, input);
    if (input.files().stream().anyMatch(file -> file.deletes() != null)) {
      fetcher.getEnvironment().parallelism().forEachIndex(input.files().size(), rows::readVectors);
      rows.readPositionDeletes();
      requireNonNull(input.fieldMapping()).equalitySchemas().forEach(rows::readEqualityDeletes);
    }
    return rows.bitmaps;
  }

  private void readVectors(int fileIndex) {
    InputFile file = input.files().get(fileIndex);
    for (InputDelete delete : file.listDeletes()) {
      InputFile.Range range = delete.vectorRange();
      if (range == null) {
        continue;
      }
      new DeletionVector(
              delete.location(),
              delete.sizeBytes(),
              range.start(),
              range.length(),
              delete.rowCount())
          .readBitmap(fetcher.getEnvironment().store())
          .forEach(position -> bitmaps.get(fileIndex).set(Math.toIntExact(position)));
    }
  }

  private List<InputDelete> listDeletes(Predicate<InputDelete> condition) {
    return input.files().stream()
        .flatMap(file -> file.listDeletes().stream())
        .filter(condition)
        .distinct()
        .toList();
  }

  private void readPositionDeletes() {
    List<InputDelete> deletes =
        listDeletes(delete -> delete.vectorRange() == null && delete.equality() == null);
    if (deletes.isEmpty()) {
      return;
    }
    List<String> paths =
        input.files().stream()
            .map(file -> file.deletes() == null ? "" : file.deletes().path())
            .toList();
    PinnedInput positions =
        PinnedInput.ofParquet(
                input.name(),
                POSITION_COLUMNS,
                deletes.stream().map(InputDelete::toInputFile).toList())
            .withFilters(List.of(new InputFilter("file_path", InputFilter.Operator.IN, paths)));
    useRows(
        positions,
        sql ->
            markRows(
                "SELECT n - 1, pos FROM (%s) JOIN unnest(%s) WITH ORDINALITY AS files(file_path, n) USING (file_path)"
                    .formatted(sql, Sql.quoteList(paths))));
  }

  /**
   * Within a scope, the files that apply to a data file are all from some sequence number on, apart
   * from those whose bounds exclude its rows.
   */
  private void readEqualityDeletes(String fieldIds, String schemaJson) {
    Predicate<InputDelete> hasFields =
        delete -> delete.equality() != null && delete.equality().fieldIds().equals(fieldIds);
    List<InputFile> dataFiles = new ArrayList<>();
    StringJoiner scopes = new StringJoiner(", ");
    for (int index = 0; index < input.files().size(); index++) {
      InputFile file = input.files().get(index);
      Map<String, Long> firstSequenceNumbers =
          file.listDeletes().stream()
              .filter(hasFields)
              .map(delete -> requireNonNull(delete.equality()))
              .collect(
                  Collectors.toMap(
                      InputDelete.Equality::scope,
                      InputDelete.Equality::sequenceNumber,
                      Math::min));
      if (!firstSequenceNumbers.isEmpty()) {
        String fileIndex = String.valueOf(index);
        firstSequenceNumbers.forEach(
            (scope, number) ->
                scopes.add("(" + fileIndex + ", " + Sql.quoteLiteral(scope) + ", " + number + ")"));
        Map<String, @Nullable String> values = new HashMap<>(file.partitionValues());
        values.put(FILE_INDEX_NAME, fileIndex);
        dataFiles.add(file.withPartitionValues(values).withDeletes(null));
      }
    }
    if (dataFiles.isEmpty()) {
      return;
    }
    Schema schema = SchemaParser.fromJson(schemaJson);
    List<InputFile> deleteFiles = new ArrayList<>();
    for (InputDelete delete : listDeletes(hasFields)) {
      InputDelete.Equality equality = requireNonNull(delete.equality());
      Map<String, @Nullable String> values = new HashMap<>();
      values.put(SCOPE_NAME, equality.scope());
      values.put(SEQUENCE_NAME, String.valueOf(equality.sequenceNumber()));
      deleteFiles.add(delete.toInputFile().withPartitionValues(values));
    }
    String template =
        """
        SELECT scopes.file_index, stagewrite_row_index FROM (%s) AS data
        JOIN (VALUES %s) AS scopes(file_index, scope, sequence_number) ON scopes.file_index = stagewrite_file_index
        SEMI JOIN (%s) AS deletes ON stagewrite_scope = scopes.scope AND stagewrite_sequence_number >= scopes.sequence_number%s""";
    useRows(
        createKeyInput(
            schema,
            dataFiles,
            new Column(FILE_INDEX_NAME, "INTEGER"),
            new Column(PinnedInput.ROW_INDEX_COLUMN, "BIGINT")),
        dataSql ->
            useRows(
                createKeyInput(
                    schema,
                    deleteFiles,
                    new Column(SCOPE_NAME, "VARCHAR"),
                    new Column(SEQUENCE_NAME, "BIGINT")),
                deletesSql ->
                    markRows(
                        template.formatted(
                            dataSql,
                            scopes,
                            deletesSql,
                            formatConditions("", schema.asStruct())))));
  }

  private PinnedInput createKeyInput(Schema schema, List<InputFile> files, Column... addedColumns) {
    List<Column> columns = new ArrayList<>(IcebergTypes.toColumns(schema));
    columns.addAll(List.of(addedColumns));
    return new PinnedInput(
        input.name(),
        columns,
        files,
        List.of(),
        FieldMapping.of(
            schema, requireNonNull(input.fieldMapping()).idsByName(), Map.of(), Map.of()));
  }

  private static String formatConditions(String parentPath, Types.StructType struct) {
    StringBuilder conditions = new StringBuilder();
    for (Types.NestedField field : struct.fields()) {
      String path = parentPath + "." + Sql.quoteIdentifier(field.name());
      conditions.append(
          field.type().isStructType()
              ? formatConditions(path, field.type().asStructType())
              : " AND data" + path + " IS NOT DISTINCT FROM deletes" + path);
    }
    return conditions.toString();
  }

  /** Passes a query of the rows of {@code rows} to {@code action}. */
  private void useRows(PinnedInput rows, Consumer<String> action) {
    try (FetchedInput fetched = fetcher.fetchInput(rows, rows.listColumnNames())) {
      try {
        action.accept(fetched.getSelectSql());
      } catch (StagewriteException e) {
        throw fetched.explainFailure(e);
      }
    }
  }

  /** Marks the rows that {@code sql} returns as a file index and a row index. */
  private void markRows(String sql) {
    DeleteEnginePool.useEngine(
        fetcher.getScratchRoot(),
        engine ->
            engine.query(
                "SELECT file_index, list(row_index::INTEGER) FROM ("
                    + sql
                    + ") AS deleted(file_index, row_index) GROUP BY file_index",
                row -> {
                  BitSet bitmap = bitmaps.get(row.getInt(1));
                  for (Object rowIndex : (Object[]) row.getArray(2).getArray()) {
                    bitmap.set((Integer) rowIndex);
                  }
                  return bitmap;
                }));
  }
}
