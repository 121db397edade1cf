package dev.stagewrite.core.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.PointerRecord;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Confirms, after a listing, that the state and the head which were read before it are of the job
 * and the table that the listing saw (rule 10). Thread-safe.
 */
final class EvidenceValidator {
  private final Table table;
  private final @Nullable TableHead head;
  private volatile String validatedPointerValue;

  EvidenceValidator(Table table, Optional<TableHead> head) {
    this.table = table;
    this.head = head.filter(found -> !found.isInCatalog()).orElse(null);
    this.validatedPointerValue = head.map(TableHead::pointerValue).orElse("");
  }

  /** Throws CONFLICT unless the table is valid and the job still has {@code endedState}. */
  void validateJob(String jobId, JobState endedState) {
    if (new JobStateMachine(table, jobId)
        .findState()
        .map(JobStateMachine.Observation::state)
        .filter(
            state ->
                state.status() == endedState.status() && state.planId().equals(endedState.planId()))
        .isEmpty()) {
      throw table.describeReplacement();
    }
    validateTable();
  }

  /** Throws unless the current head is the examined one or descends from it. */
  void validateTable() {
    if (head == null
        || table
            .getStore()
            .getObject(table.getLayout().getPointer())
            .filter(pointer -> new String(pointer.content(), UTF_8).equals(validatedPointerValue))
            .isPresent()) {
      return;
    }
    TableHead current = table.loadHeadOfAnyLocation();
    if (!isDescendant(current, head)) {
      throw table.describeReplacement();
    }
    validatedPointerValue = current.pointerValue();
  }

  /** A copy has the UUID of its source, and an accepted pointer keeps the discarded records. */
  private boolean isDescendant(TableHead current, TableHead ancestor) {
    TableMetadata metadata = ancestor.metadata();
    Location record = table.getLayout().getPointerRecord(ancestor.getNumber());
    return current.metadata().uuid().equals(metadata.uuid())
        && current.metadata().snapshots().stream()
            .allMatch(
                snapshot ->
                    snapshot.sequenceNumber() > metadata.lastSequenceNumber()
                        || metadata.snapshot(snapshot.snapshotId()) != null)
        && (current
                .getMetadataFileNames()
                .contains(table.getLayout().getMetadataFile(ancestor.pointerValue()).getName())
            || table
                .getStore()
                .getObject(record)
                .flatMap(object -> PointerRecord.decodeValue(record, object))
                .equals(Optional.of(ancestor.pointerValue())));
  }
}
