package dev.stagewrite.spark;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.spark.sql.types.StructType;

/**
 * What one write asks of the table.
 *
 * @param initialHead the table's head before the query started
 * @param scannedSnapshotIds the snapshots of the table that the query itself reads
 */
record JobRequest(
    Table table,
    WriteOptions options,
    WriteMode mode,
    StructType schema,
    Optional<TableHead> initialHead,
    QuerySignature signature,
    List<String> scannedSnapshotIds) {
  /**
   * Returns a copy that knows the query's scans of the table. Throws CONFLICT if one of them is out
   * of date, unless the user declared a base version.
   */
  JobRequest withScans(List<String> snapshotIds) {
    if (options.baseVersion() == null && initialHead.isPresent()) {
      String currentId = Long.toString(initialHead.get().metadata().currentSnapshot().snapshotId());
      if (!snapshotIds.stream().allMatch(currentId::equals)) {
        throw StagewriteException.of(
            ErrorCode.CONFLICT,
            "Job '%s' refused: its query reads snapshots %s of table %s, but the current snapshot is %s. Nothing was published; run REFRESH TABLE and read the table again, or set base-version=%d to accept the changes",
            options.jobId(),
            snapshotIds,
            table.getLocation(),
            currentId,
            getBaseVersion());
      }
    }
    return new JobRequest(table, options, mode, schema, initialHead, signature, snapshotIds);
  }

  /**
   * Returns the version on which the job commits. The plan's may be later, since it is written
   * after the shuffle stages.
   */
  long getBaseVersion() {
    return Objects.requireNonNullElse(
        options.baseVersion(), initialHead.map(TableHead::getCurrentVersion).orElse(0L));
  }

  TableDefinition assignDefinition(Optional<TableHead> head) {
    return SchemaAssigner.assignDefinition(
        SparkTypes.toSchema(
            schema, head.map(value -> value.metadata().schema()).orElseGet(Schema::new)),
        options.partitionBy(),
        mode,
        head);
  }

  /**
   * Refuses this write if the committed job ran another query. A job of release 0.1.0 has no
   * signature, and cleanup deletes the plan of an expired version.
   */
  void checkCommittedQuery() {
    JsonNode stored;
    try {
      stored = Job.load(table, options.jobId()).getPlan().producer().get("query");
    } catch (StagewriteException e) {
      if (e.getCode() == ErrorCode.OBJECT_CHANGED) {
        return;
      }
      throw e;
    }
    List<String> differences =
        stored == null
            ? List.of()
            : signature.listDifferences(Json.MAPPER.convertValue(stored, QuerySignature.class));
    if (!differences.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' was already committed by another query: only one of the two uses %s. This write published nothing; give it its own job id",
          options.jobId(), differences);
    }
  }

  /**
   * Opens the job with one batch for each Spark partition, or returns the outcome of an ended job.
   * An unfinished job gets a new plan, which fences its earlier driver.
   */
  JobOpener.OpenedJob openJob(int partitionCount) {
    Map<String, String> storedOptions =
        Map.of(
            "producer",
            "spark",
            "mode",
            mode.getOptionValue(),
            "partitionBy",
            String.join(",", options.partitionBy()),
            "columns",
            schema.catalogString());
    return new JobOpener(table)
        .replanJob(
            options.jobId(),
            storedOptions,
            head ->
                new JobDefinition(
                        mode,
                        assignDefinition(head),
                        /* readsTable= */ options.baseVersion() != null
                            || !scannedSnapshotIds.isEmpty(),
                        /* isDeterministic= */ false,
                        0,
                        Json.MAPPER
                            .createObjectNode()
                            .put("type", "spark")
                            .set("query", Json.MAPPER.valueToTree(signature)),
                        Collections.nCopies(partitionCount, Map.of()),
                        Map.of())
                    .withProperties(options.tableProperties()));
  }
}
