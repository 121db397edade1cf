package dev.stagewrite.spark;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.spark.sql.types.StructType;

/**
 * What one write asks of the table.
 *
 * @param initialHead the table's head before the query started
 * @param scannedSnapshotIds the snapshots of the table that the query itself reads
 * @param readVersions the versions of the table from which an overwrite's rows derive
 */
record JobRequest(
    Table table,
    WriteOptions options,
    WriteMode mode,
    StructType schema,
    Optional<TableHead> initialHead,
    QuerySignature signature,
    String queryDigest,
    List<String> scannedSnapshotIds,
    Set<Long> readVersions) {
  private static final String QUERY_OPTION = "queryDigest";

  /**
   * Returns a copy that knows the query's scans of the table. Throws CONFLICT if one of them is out
   * of date, unless the user declared a base version.
   */
  JobRequest withScans(List<String> snapshotIds, Set<Long> versions) {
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
    return new JobRequest(
        table, options, mode, schema, initialHead, signature, queryDigest, snapshotIds, versions);
  }

  /**
   * Returns the version on which the job commits. The plan's may be later, since it is written
   * after the shuffle stages.
   */
  long getBaseVersion() {
    return Objects.requireNonNullElse(options.baseVersion(), getReadVersion());
  }

  /** Returns the base version that the query's reads imply, whatever the options say. */
  long getReadVersion() {
    return initialHead.map(head -> IndirectReads.getBaseVersion(head, readVersions)).orElse(0L);
  }

  long getInitialVersion() {
    return initialHead.map(TableHead::getCurrentVersion).orElse(0L);
  }

  TableDefinition assignDefinition(Optional<TableHead> head) {
    return SchemaAssigner.assignDefinition(
        SparkTypes.toSchema(
            schema, head.map(value -> value.metadata().schema()).orElseGet(Schema::new)),
        options.partitionBy(),
        mode,
        head);
  }

  /** Returns the version of the ended job. Throws unless it committed this write's query. */
  long checkCommittedQuery() {
    String jobId = options.jobId();
    JobState state = new JobStateMachine(table, jobId).readState().state();
    long version = Committer.getOutcome(jobId, state).version();
    Map<String, String> storedOptions = getStoredOptions();
    if (!state.optionsHash().equals(JobOpener.hashOptions(storedOptions))) {
      storedOptions.remove(QUERY_OPTION);
      if (!state.optionsHash().equals(JobOpener.hashOptions(storedOptions))
          && !state.optionsHash().equals(StateReconciler.UNKNOWN)) {
        throw StagewriteException.ofInvalidInput(
            "Job '%s' was already committed by another query or with other options, as version %d. Its operators, literals, local rows, functions, sources, mode, partitioning or columns differ, or cannot be compared. This write published nothing. If that version lacks its rows, give it its own job id",
            jobId, version);
      }
      checkSignature();
    }
    // Compares the state with the table, which may have been restored or replaced.
    new JobOpener(table).openDerivedJob(jobId, storedOptions, head -> defineJob(head, 1));
    return version;
  }

  /**
   * Compares a job that has no query digest. A job of release 0.1.0 has no signature either, and
   * cleanup deletes the plan of an expired version.
   */
  private void checkSignature() {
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
    String jobId = options.jobId();
    Map<String, String> storedOptions = getStoredOptions();
    Map<String, String> previousOptions = getStoredOptions();
    // The rerun of an unfinished job may have a corrected query.
    new JobStateMachine(table, jobId)
        .findState()
        .filter(found -> !found.state().hasEnded())
        .map(found -> Job.load(table, jobId, found.state()).getPlan().options())
        .ifPresent(
            found -> previousOptions.compute(QUERY_OPTION, (name, digest) -> found.get(name)));
    return new JobOpener(table)
        .restartJob(jobId, previousOptions, storedOptions, head -> defineJob(head, partitionCount));
  }

  /** The job's state keeps the hash of these options, also after its version has expired. */
  private Map<String, String> getStoredOptions() {
    return new HashMap<>(
        Map.of(
            "producer",
            "spark",
            "mode",
            mode.getOptionValue(),
            "partitionBy",
            String.join(",", options.partitionBy()),
            "columns",
            schema.catalogString(),
            QUERY_OPTION,
            queryDigest));
  }

  private JobDefinition defineJob(Optional<TableHead> head, int partitionCount) {
    return new JobDefinition(
            mode,
            assignDefinition(head),
            /* readsTable= */ options.baseVersion() != null || !scannedSnapshotIds.isEmpty(),
            /* isDeterministic= */ false,
            0,
            Json.MAPPER.createObjectNode().put("type", "spark"),
            Collections.nCopies(partitionCount, Map.of()),
            Map.of())
        .withProperties(options.tableProperties());
  }
}
