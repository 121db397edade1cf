package dev.stagewrite.spark;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.TableIdentity;
import java.util.List;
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
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/** Finds the running query's plan, and its scans of one table through Iceberg's Spark runtime. */
final class RunningQuery {
  private static final String SNAPSHOT_PROPERTY = "current-snapshot-id";

  private RunningQuery() {}

  /**
   * Returns the snapshot id that was current when each scan loaded {@code table}. Must run on the
   * query's thread. A scan behind an RDD or a checkpoint is not part of the plan.
   */
  static List<String> listSnapshotIds(TableIdentity table) {
    return listRelations(table)
        .map(relation -> relation.table().properties().get(SNAPSHOT_PROPERTY))
        .toList();
  }

  /** Returns the Iceberg relations of {@code table}. Must run on the query's thread. */
  static Stream<DataSourceV2Relation> listRelations(TableIdentity table) {
    return listRelations()
        .filter(relation -> isTableRoot(table, relation.table().properties().get("location")))
        .filter(relation -> relation.table().properties().containsKey(SNAPSHOT_PROPERTY));
  }

  /** Returns the relations of all tables. Must run on the query's thread. */
  static Stream<DataSourceV2Relation> listRelations() {
    return findRelations(getExecution().optimizedPlan());
  }

  static boolean isTableRoot(TableIdentity identity, @Nullable String text) {
    if (text == null) {
      return false;
    }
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
