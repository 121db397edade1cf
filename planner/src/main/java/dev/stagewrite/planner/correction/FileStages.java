package dev.stagewrite.planner.correction;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.DirectScan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.RemovalSink;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortField;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.types.TypeUtil;

/** Plans the last stages of a row change or a compaction, which replace files of the base. */
final class FileStages {
  private static final String BASE = BaseVersion.INPUT_NAME;

  private FileStages() {}

  /** Returns the stage that tells the commit which files lose rows. */
  static StagePlan createRemovalStage(boolean writesVectors) {
    return new StagePlan(
        "SELECT 0 WHERE false",
        writesVectors ? "write the deletion vectors" : "list the replaced files",
        List.of(),
        new RemovalSink(writesVectors),
        0,
        0,
        Reproducibility.SAME_ROWS,
        false,
        StageHints.NONE);
  }

  /**
   * Returns the stage that copies the rows of its files which no delete removes, with the schema
   * and the sort order of {@code definition}.
   *
   * @param sizeBytes the size of the files that the stage may copy
   */
  static StagePlan createRewriteStage(
      Optional<TableHead> head, TableDefinition definition, PinnedInput base, long sizeBytes) {
    Schema schema = definition.parseSpec().schema();
    Set<String> textNames = new TreeSet<>();
    StringJoiner items = new StringJoiner(", ");
    for (Column column : IcebergTypes.toColumns(schema)) {
      String name = Sql.quoteIdentifier(column.name());
      if (column.type().equals(SqlType.VARCHAR) && base.columns().contains(column)) {
        // Without a cast, the column can stay an ENUM.
        textNames.add(column.name());
        items.add(name);
      } else {
        items.add(
            "CAST(%s AS %s) AS %s"
                .formatted(
                    base.listColumnNames().contains(column.name()) ? name : "NULL",
                    column.type(),
                    name));
      }
    }
    Set<String> columns = new TreeSet<>(base.listColumnNames());
    columns.remove(ChangeColumns.FILE_ID);
    if (!RowLineage.isInInput(base)) {
      columns.remove(ChangeColumns.POSITION);
    }
    String orderBy = head.map(found -> formatOrderBy(found, definition)).orElse("");
    String sql =
        "SELECT %s%s FROM %s %s"
            .formatted(items, RowLineage.formatSelectItems(base), BASE, orderBy);
    ScanSource scan =
        new ScanSource(BASE, BASE, ReadMode.SPLIT, columns, List.of(), List.of(), textNames);
    List<Column> tableColumns = IcebergTypes.toColumns(schema);
    if (orderBy.isEmpty()
        && !RowLineage.isInInput(base)
        && base.columns().containsAll(tableColumns)) {
      scan =
          scan.withDirectScan(
              DirectScan.of(
                  sql,
                  tableColumns.stream()
                      .map(column -> new DirectScan.CopiedColumn(column.name(), column.name()))
                      .toList(),
                  null));
    }
    return new StagePlan(
        sql,
        "rewrite the remaining rows of the replaced files",
        List.of(scan),
        new TableSink(),
        sizeBytes,
        sizeBytes,
        Reproducibility.SAME_ROWS,
        true,
        StageHints.NONE);
  }

  private static String formatOrderBy(TableHead head, TableDefinition definition) {
    Schema schema = definition.parseSpec().schema();
    JsonNode newOrder = definition.sortOrderJson();
    StringJoiner clause =
        new StringJoiner(", ", "ORDER BY " + BaseFile.PARTITION_COLUMN + ", ", "")
            .setEmptyValue("");
    for (SortField field :
        listSortFields(
            newOrder == null
                ? head.metadata().sortOrder()
                : SortOrderParser.fromJson(schema, newOrder),
            head)) {
      clause.add(
          "%s %s %s"
              .formatted(
                  formatFieldPath(schema, field.sourceId()), field.direction(), field.nullOrder()));
    }
    return clause.toString();
  }

  /**
   * Returns the leading fields of {@code order} that have no transform, without those that the job
   * adds, which are NULL in every rewritten row.
   */
  static List<SortField> listSortFields(SortOrder order, TableHead head) {
    return order.fields().stream()
        .takeWhile(field -> field.transform().isIdentity())
        .filter(field -> head.metadata().schema().accessorForField(field.sourceId()) != null)
        .toList();
  }

  /** Returns the SQL that selects a column, or a field of a struct. */
  static String formatFieldPath(Schema schema, int fieldId) {
    Integer parentId = TypeUtil.indexParents(schema.asStruct()).get(fieldId);
    return (parentId == null ? "" : formatFieldPath(schema, parentId) + ".")
        + Sql.quoteIdentifier(schema.findField(fieldId).name());
  }
}
