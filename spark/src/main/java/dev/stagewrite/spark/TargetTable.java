package dev.stagewrite.spark;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.SortOrderAssigner;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.SortDirection;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.TypeUtil;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.SupportsTruncate;
import org.apache.spark.sql.connector.write.V1Write;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.InsertableRelation;
import org.apache.spark.sql.types.StructType;

/**
 * The target of one {@code save} call. It reads the table and the job's state before Spark runs any
 * stage of the query.
 */
final class TargetTable implements SupportsWrite {

  private final StructType schema;
  private final Transform[] partitioning;
  private final WriteOptions options;
  private final Table table;
  private final boolean hasJobEnded;
  private final Optional<TableHead> head;

  TargetTable(StructType schema, Transform[] partitioning, WriteOptions options) {
    this.schema = schema;
    this.partitioning = partitioning.clone();
    this.options = options;
    this.table = Table.at(options.store().getEnvironment(), options.location());
    JobStateMachine stateMachine = new JobStateMachine(table, options.jobId());
    boolean hasFinalState =
        stateMachine.findState().isPresent() && stateMachine.resolveState().state().hasEnded();
    this.head = table.findHead();
    this.hasJobEnded =
        hasFinalState || head.filter(found -> found.hasPublished(options.jobId())).isPresent();
  }

  @Override
  public String name() {
    return options.location().uri();
  }

  @Override
  @SuppressWarnings("deprecation") // Spark 4.1 still declares it abstract.
  public StructType schema() {
    return schema;
  }

  @Override
  public Transform[] partitioning() {
    return partitioning.clone();
  }

  /** Only a V1 write leaves it to the connector how often the query runs, if at all. */
  @Override
  public Set<TableCapability> capabilities() {
    return EnumSet.of(
        TableCapability.BATCH_WRITE,
        TableCapability.V1_BATCH_WRITE,
        TableCapability.TRUNCATE,
        TableCapability.ACCEPT_ANY_SCHEMA);
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    return new SupportsTruncate() {
      private WriteMode mode = WriteMode.APPEND;

      @Override
      public WriteBuilder truncate() {
        mode = chooseOverwriteMode();
        return this;
      }

      @Override
      public Write build() {
        return new V1Write() {
          @Override
          public InsertableRelation toInsertableRelation() {
            return (rows, overwrite) -> writeRows(rows, mode);
          }
        };
      }
    };
  }

  /**
   * Follows Spark's file sources, whose users expect a dynamic overwrite to keep other partitions.
   */
  private WriteMode chooseOverwriteMode() {
    boolean isDynamic =
        Objects.requireNonNullElseGet(
            options.isDynamicOverwrite(),
            () ->
                SQLConf.get()
                    .getConfString("spark.sql.sources.partitionOverwriteMode")
                    .equalsIgnoreCase("dynamic"));
    boolean isPartitioned =
        !options.partitionBy().isEmpty()
            || head.filter(value -> value.metadata().spec().isPartitioned()).isPresent();
    if (!hasJobEnded
        && isDynamic
        && !isPartitioned
        && head.filter(TargetTable::hasRows).isPresent()) {
      throw StagewriteException.ofInvalidInput(
          "A dynamic overwrite would replace every row of table %s, which is not partitioned. To replace them, set partitionOverwriteMode=static",
          table.getLocation());
    }
    return isDynamic && isPartitioned ? WriteMode.OVERWRITE_PARTITIONS : WriteMode.OVERWRITE;
  }

  private static boolean hasRows(TableHead head) {
    return !"0"
        .equals(
            head.metadata().currentSnapshot().summary().get(SnapshotSummary.TOTAL_RECORDS_PROP));
  }

  private void writeRows(Dataset<Row> rows, WriteMode mode) {
    if (mode == WriteMode.APPEND && options.isJobIdGenerated()) {
      throw StagewriteException.ofInvalidInput(
          "Mode 'append' requires the option 'job-id', so that a retry cannot double the rows. Give each logical append its own id, such as nightly-2027-01-07, and a retry the same id");
    }
    JobRequest request = JobRequest.of(table, options, mode, rows.schema(), head);
    if (hasJobEnded) {
      new QueryWriter(request, rows).checkEndedJob();
      return;
    }
    // Refuses invalid columns and partition fields before the query's shuffle stages run.
    TableDefinition definition = request.assignDefinition(head);
    SchemaAssigner.checkTimeZone(
        definition, mode, DateTimeUtils.getZoneId(SQLConf.get().sessionLocalTimeZone()));
    if (!TableProperties.listChecks(head, options.tableProperties(), mode).isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Table %s has stored checks, which the Spark connector cannot run. Write to another table, and publish it with 'stagewrite run'",
          table.getLocation());
    }
    SortOrder order = SortOrderAssigner.inheritOrder(definition.parseSpec().schema(), head);
    new QueryWriter(request, order.isSorted() ? sortTaskRows(rows, order) : rows).writeRows();
  }

  private static Dataset<Row> sortTaskRows(Dataset<Row> rows, SortOrder order) {
    return rows.sortWithinPartitions(
        order.fields().stream()
            .map(
                field -> {
                  Column column = selectField(order.schema(), field.sourceId());
                  boolean isNullsFirst = field.nullOrder() == NullOrder.NULLS_FIRST;
                  if (field.direction() == SortDirection.DESC) {
                    return isNullsFirst ? column.desc_nulls_first() : column.desc_nulls_last();
                  }
                  return isNullsFirst ? column.asc_nulls_first() : column.asc_nulls_last();
                })
            .toArray(Column[]::new));
  }

  private static Column selectField(Schema schema, int fieldId) {
    String name = schema.findField(fieldId).name();
    Integer parentId = TypeUtil.indexParents(schema.asStruct()).get(fieldId);
    return parentId == null
        ? new Column("`" + name.replace("`", "``") + "`")
        : selectField(schema, parentId).getField(name);
  }
}
