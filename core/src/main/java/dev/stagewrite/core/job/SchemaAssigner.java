package dev.stagewrite.core.job;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.TypeUtil;

/** Chooses the field ids and the partition spec of a job's output, given the table's head. */
public final class SchemaAssigner {
  private SchemaAssigner() {}

  /**
   * Returns the table's definition after the job.
   *
   * @param columns the output columns; their ids are ignored
   * @param partitionBy partition fields such as {@code day(event_timestamp)}; empty keeps the
   *     table's, except in an overwrite
   */
  public static TableDefinition assignDefinition(
      Schema columns, List<String> partitionBy, WriteMode mode, Optional<TableHead> head) {
    if (!partitionBy.isEmpty() || mode == WriteMode.OVERWRITE_PARTITIONS) {
      throw StagewriteException.ofInvalidInput("Partitioned tables are not supported");
    }
    Schema schema = TypeUtil.assignIncreasingFreshIds(columns);
    if (head.isPresent()) {
      TableMetadata metadata = head.get().metadata();
      if (TypeUtil.assignIncreasingFreshIds(metadata.schema()).sameSchema(schema)) {
        return TableDefinition.of(metadata.spec());
      }
      if (mode != WriteMode.OVERWRITE) {
        throw StagewriteException.ofInvalidInput(
            "Cannot append columns %s to a table with columns %s", schema, metadata.schema());
      }
      schema =
          TypeUtil.assignFreshIds(
              columns, new AtomicInteger(metadata.lastColumnId())::incrementAndGet);
    }
    return TableDefinition.of(PartitionSpec.builderFor(schema).build());
  }
}
