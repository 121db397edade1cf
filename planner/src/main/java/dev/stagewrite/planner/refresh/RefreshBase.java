package dev.stagewrite.planner.refresh;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.StateSink;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableMetadata;

/** A table's current version, and the job of {@code run --incremental} that wrote its rows. */
public record RefreshBase(TableHead head, Job job, RefreshRecord record) {

  /**
   * Finds the job that wrote the rows of {@code foundHead}. Only compactions may follow it.
   *
   * @throws FullRunException if there is none
   */
  public static RefreshBase find(Table table, Optional<TableHead> foundHead) {
    TableHead head =
        foundHead.orElseThrow(() -> new FullRunException("The table does not exist yet"));
    Snapshot snapshot = head.metadata().currentSnapshot();
    while (snapshot != null && DataOperations.REPLACE.equals(snapshot.operation())) {
      Long parentId = snapshot.parentId();
      snapshot = parentId == null ? null : head.metadata().snapshot(parentId);
      if (snapshot == null) {
        throw new FullRunException(
            "The version that preceded the table's last compaction has expired");
      }
    }
    if (snapshot == null) {
      throw new FullRunException("The table has no version yet");
    }
    return find(table, head, snapshot);
  }

  /** Finds the job that wrote {@code snapshot}. */
  private static RefreshBase find(Table table, TableHead head, Snapshot snapshot) {
    long version = snapshot.sequenceNumber();
    Optional<RefreshBase> found;
    try {
      found =
          Optional.ofNullable(snapshot.summary())
              .map(summary -> summary.get(TableHead.JOB_ID_PROPERTY))
              // Another engine may copy a summary to its own snapshot.
              .filter(jobId -> countSnapshots(head, jobId) == 1)
              .map(jobId -> Job.load(table, jobId))
              .filter(
                  job ->
                      job.getLoadedState().result() == null
                          || job.getLoadedState().result().version() == version)
              .flatMap(
                  job -> RefreshRecord.find(job).map(record -> new RefreshBase(head, job, record)));
    } catch (StagewriteException e) {
      if (!e.getCode().isConclusive()) {
        throw e;
      }
      throw new FullRunException(
          "The refresh record of version " + version + " cannot be read: " + e.getMessage());
    }
    return found.orElseThrow(
        () ->
            new FullRunException(
                "Version "
                    + version
                    + " was not written with --incremental, so it has no refresh record"));
  }

  private static long countSnapshots(TableHead head, String jobId) {
    return head.metadata().snapshots().stream()
        .filter(
            snapshot ->
                snapshot.summary() != null
                    && jobId.equals(snapshot.summary().get(TableHead.JOB_ID_PROPERTY)))
        .count();
  }

  /**
   * Checks that the job of {@code current} and {@code definition} is the same query as this one,
   * into the same table.
   *
   * @throws FullRunException if it is not
   */
  public void checkContinuation(RefreshRecord current, TableDefinition definition) {
    RefreshRecord previous = record;
    if (!previous.release().equals(current.release())) {
      throw new FullRunException(
          "The table was written by " + previous.release() + ", and this is " + current.release());
    }
    for (String name :
        Stream.of(previous, current)
            .flatMap(record -> record.options().keySet().stream())
            .toList()) {
      if (!Objects.equals(previous.options().get(name), current.options().get(name))) {
        throw new FullRunException(
            (name.equals("sql") ? "The SQL" : "The option --" + name) + " has changed");
      }
    }
    if (!listNames(previous).equals(listNames(current))) {
      throw new FullRunException("The query reads other inputs");
    }
    TableMetadata metadata = head.metadata();
    PartitionSpec spec = definition.parseSpec();
    if (!previous.schemaJson().path("fields").equals(current.schemaJson().path("fields"))
        || !spec.schema().asStruct().equals(metadata.schema().asStruct())) {
      throw new FullRunException("The columns of the table or of the result have changed");
    }
    JsonNode order = definition.sortOrderJson();
    if (!spec.compatibleWith(metadata.spec())
        || (order != null
            && !SortOrderParser.fromJson(spec.schema(), order).sameOrder(metadata.sortOrder()))) {
      throw new FullRunException("The partitioning or the sort order has changed");
    }
  }

  /** Returns the job's partial aggregates, if it has intact ones. */
  public Optional<StateSink.StateFile> readState() {
    return record.chunks() == null ? Optional.empty() : StateSink.readFile(job);
  }

  private static Set<String> listNames(RefreshRecord record) {
    return record.inputs().stream().map(PinnedInput::name).collect(Collectors.toSet());
  }
}
