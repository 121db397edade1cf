package dev.stagewrite.spark;

import static dev.stagewrite.spark.PrivateMembers.callGetter;
import static dev.stagewrite.spark.PrivateMembers.readField;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.TableIdentity;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.apache.spark.sql.execution.datasources.v2.V2TableWriteExec;
import scala.jdk.javaapi.CollectionConverters;

/** Finds the running query's plan, and its scans of one table through Iceberg's Spark runtime. */
final class RunningQuery {
  private static final long UNKNOWN_SNAPSHOT_ID = -1;

  private RunningQuery() {}

  /**
   * Returns the last snapshot that each scan of {@code table} reads. Must run on the query's
   * thread. A scan behind an RDD or a checkpoint is not part of the plan.
   */
  static List<Long> listSnapshotIds(TableIdentity table) {
    return findRelations(getExecution().optimizedPlan())
        .flatMap(relation -> findSnapshotId(table, relation).stream())
        .distinct()
        .toList();
  }

  private static Optional<Long> findSnapshotId(TableIdentity table, DataSourceV2Relation relation) {
    Object source = relation.table();
    String className = source.getClass().getName();
    boolean isChangelog = className.endsWith(".spark.source.SparkChangelogTable");
    if (!isChangelog && !className.endsWith(".spark.source.SparkTable")) {
      return Optional.empty();
    }
    Object loaded =
        (isChangelog ? readField(source, "table") : callGetter(source, "table")).orElseThrow();
    if (!isTableRoot(table, (String) callGetter(loaded, "location").orElseThrow())) {
      return Optional.empty();
    }
    if (relation.options().containsKey("end-snapshot-id")) {
      return Optional.of(relation.options().getLong("end-snapshot-id", 0));
    }
    if (relation.options().containsKey("end-timestamp")) {
      return Optional.of(UNKNOWN_SNAPSHOT_ID);
    }
    return (isChangelog ? Optional.empty() : callGetter(source, "snapshotId"))
        .or(
            () ->
                callGetter(loaded, "currentSnapshot")
                    .flatMap(snapshot -> callGetter(snapshot, "snapshotId")))
        .map(Long.class::cast);
  }

  private static boolean isTableRoot(TableIdentity identity, String text) {
    Location location;
    try {
      location = Location.parse(text);
    } catch (StagewriteException e) {
      return false; // The connector writes no table in that file system.
    }
    return identity.table().isInCatalog()
        ? identity.containsLocation(location.resolve("metadata"))
        : identity.table().getLayout().isRoot(location);
  }

  /** Returns the plan of the rows that are being written. Must run on the query's thread. */
  static SparkPlan getPhysicalPlan() {
    return ((V2TableWriteExec) getExecution().executedPlan()).query();
  }

  private static QueryExecution getExecution() {
    String executionId =
        SparkContext.getOrCreate().getLocalProperty(SQLExecution.EXECUTION_ID_KEY());
    return SQLExecution.getQueryExecution(Long.parseLong(executionId));
  }

  private static Stream<DataSourceV2Relation> findRelations(LogicalPlan plan) {
    if (plan instanceof DataSourceV2Relation relation) {
      return Stream.of(relation);
    }
    if (plan instanceof DataSourceV2ScanRelation scan) {
      return Stream.of(scan.relation());
    }
    if (plan instanceof InMemoryRelation cached) {
      return findRelations(cached.cacheBuilder().logicalPlan());
    }
    return Stream.concat(
            CollectionConverters.asJava(plan.children()).stream(),
            CollectionConverters.asJava(plan.subqueries()).stream())
        .flatMap(RunningQuery::findRelations);
  }
}
