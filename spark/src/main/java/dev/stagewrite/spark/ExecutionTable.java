package dev.stagewrite.spark;

import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.TableIdentity;
import java.util.Set;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.types.StructType;

/** The target of one execution of a write's query. */
final class ExecutionTable implements SupportsWrite, WriteBuilder, Write {
  private final JobRequest request;
  private final CacheGuard caches;
  private final SparkSession session;
  private final LogicalPlan query;

  ExecutionTable(JobRequest request, CacheGuard caches, SparkSession session, LogicalPlan query) {
    this.request = request;
    this.caches = caches;
    this.session = session;
    this.query = query;
  }

  @Override
  public String name() {
    return request.options().location().uri();
  }

  @Override
  @SuppressWarnings("deprecation") // Spark 4.1 still declares it abstract.
  public StructType schema() {
    return request.schema();
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(TableCapability.BATCH_WRITE, TableCapability.ACCEPT_ANY_SCHEMA);
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    return this;
  }

  @Override
  public Write build() {
    return this;
  }

  @Override
  public BatchWrite toBatch() {
    TableIdentity identity = new TableIdentity(request.table(), request.initialHead());
    // An append replaces no commit.
    Set<Long> readVersions =
        request
            .initialHead()
            .filter(head -> request.mode() != WriteMode.APPEND)
            .map(head -> IndirectReads.findVersions(session, query, new TableReads(identity, head)))
            .orElseGet(Set::of);
    return new JobWrite(
        request.withScans(RunningQuery.listSnapshotIds(identity), readVersions), caches);
  }
}
