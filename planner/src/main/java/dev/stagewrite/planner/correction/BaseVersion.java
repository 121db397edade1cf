package dev.stagewrite.planner.correction;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.BaseFiles;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ColumnBounds;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.encoder.FileOptions;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.RemovalSink;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.planner.source.IcebergSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.util.PartitionMap;
import org.jspecify.annotations.Nullable;

/** The current version of the table that a job corrects, as an input of that job. */
public final class BaseVersion {
  /** The name of the input, and of its view in every stage. */
  public static final String INPUT_NAME = RemovalSink.INPUT_NAME;

  /** The input without its files, and those in the order of their partitions. */
  public record Selection(PinnedInput input, List<BaseFile> files) {
    /** Returns the selection of a table that does not exist yet. */
    static Selection createEmpty(Schema schema) {
      PinnedInput input = PinnedInput.ofIceberg(INPUT_NAME, schema, List.of());
      return new Selection(input.withColumns(addFileColumns(input.columns())), List.of());
    }
  }

  private final Table table;
  private final TableHead head;
  private final IcebergSource source;

  public BaseVersion(Table table, TableHead head) {
    this.table = table;
    this.head = head;
    this.source =
        new IcebergSource(
            table.getEnvironment(),
            INPUT_NAME,
            table.getLocation(),
            head.metadata(),
            head.metadata().currentSnapshot());
  }

  /** Returns the columns of a table, none of which may have the name of an internal one. */
  static List<Column> listColumns(Table table, TableHead head) {
    List<Column> columns = IcebergTypes.toColumns(head.metadata().schema());
    List<Column> internalColumns = addInternalColumns(List.of());
    for (Column column : columns) {
      if (internalColumns.stream().map(Column::name).anyMatch(column.name()::equalsIgnoreCase)) {
        throw StagewriteException.ofInvalidInput(
            "Cannot replace files of table %s: its column name '%s' is reserved",
            table.getLocation(), column.name());
      }
    }
    return columns;
  }

  static List<ScanSource> listScans(QueryPlan plan) {
    return plan.stages().stream()
        .flatMap(stage -> stage.listScans().stream())
        .filter(scan -> scan.inputName().equals(INPUT_NAME))
        .toList();
  }

  public IcebergSource getSource() {
    return source;
  }

  /**
   * Returns the files that can hold a row of {@code filters} and {@code rewrite}, with the bounds
   * of the fields {@code boundFieldIds}.
   */
  public Selection selectFiles(
      List<InputFilter> filters, Rewrite rewrite, List<Integer> boundFieldIds, Schema jobSchema) {
    PinnedInput input = source.pinInput(filters);
    boolean hasLineage = FileOptions.hasRowLineage(head.metadata().formatVersion(), jobSchema);
    Map<Location, DataFile> entries = readEntries(new Rewrite(rewrite.filterJson(), boundFieldIds));
    if (!input.files().stream().map(InputFile::location).allMatch(entries::containsKey)) {
      // Iceberg's scan can prune more than the source does.
      entries.putAll(readEntries(Rewrite.ofKeys(boundFieldIds)));
    }
    PartitionMap<List<InputFile>> filesByPartition =
        PartitionMap.create(head.metadata().specsById());
    List<List<InputFile>> partitions = new ArrayList<>();

    for (InputFile file : input.files()) {
      DataFile entry =
          requireNonNull(
              entries.get(file.location()),
              () -> "No manifest entry has location=" + file.location());
      List<InputFile> partition =
          filesByPartition.computeIfAbsent(entry.specId(), entry.partition(), ArrayList::new);
      if (partition.isEmpty()) {
        partitions.add(partition);
      }
      partition.add(file.withRowCount(entry.recordCount()));
    }
    List<BaseFile> files = new ArrayList<>();
    for (int partitionIndex = 0; partitionIndex < partitions.size(); partitionIndex++) {
      for (InputFile file : partitions.get(partitionIndex)) {

        Map<String, @Nullable String> values = new TreeMap<>(file.partitionValues());
        values.put(ChangeColumns.FILE_ID, String.valueOf(files.size()));
        values.put(BaseFile.PARTITION_COLUMN, String.valueOf(partitionIndex));
        DataFile entry = requireNonNull(entries.get(file.location()));
        if (hasLineage) {
          values.putAll(RowLineage.getInheritedValues(entry));
        }
        files.add(
            new BaseFile(
                file.withPartitionValues(values),
                entry.location().equals(file.location().uri()) ? null : entry.location(),
                entry.recordCount(),
                boundFieldIds.stream()
                    .map(
                        id ->
                            new BaseFile.EncodedBounds(
                                ColumnBounds.getBound(entry.lowerBounds(), id),
                                ColumnBounds.getBound(entry.upperBounds(), id)))
                    .toList()));
      }
    }
    PinnedInput base =
        input
            .withColumns(addFileColumns(listColumns(table, head)))
            .withFilters(List.of())
            .withFiles(List.of());
    return new Selection(hasLineage ? RowLineage.addColumns(base) : base, files);
  }

  /** Returns the columns that the stages can see in a table with {@code tableColumns}. */
  static List<Column> addInternalColumns(List<Column> tableColumns) {
    return RowLineage.appendColumns(addFileColumns(tableColumns));
  }

  private static List<Column> addFileColumns(List<Column> tableColumns) {
    List<Column> columns = new ArrayList<>(tableColumns);
    columns.add(new Column(ChangeColumns.FILE_ID, "BIGINT"));
    columns.add(new Column(ChangeColumns.POSITION, "BIGINT"));
    columns.add(new Column(BaseFile.PARTITION_COLUMN, "INTEGER"));
    return columns;
  }

  private Map<Location, DataFile> readEntries(Rewrite rewrite) {
    Map<Location, DataFile> entries = new HashMap<>();
    BaseFiles.scanFiles(table, head, rewrite, head.metadata().schema())
        .forEach(task -> entries.put(Location.parse(task.file().location()), task.file()));
    return entries;
  }
}
