package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.SnapshotChecker;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * Finds what another engine changed during a catalog's commit, and no requirement of that request
 * covers (rule 31).
 *
 * @param base the head on which {@code candidate} was built
 */
record CommitAuditor(
    Job job, TableHead base, VersionBuilder.Candidate candidate, CommitChecks commitChecks) {

  /**
   * Describes the defect of the published {@code candidate}, if it has one.
   *
   * @param checkFiles throws OBJECT_CHANGED if a file of the job is missing
   * @param runChecks runs checks on the version
   */
  Optional<String> findDefect(Runnable checkFiles, Consumer<List<String>> runChecks) {
    Table table = job.getTable();
    TableMetadata expected =
        Table.parseMetadata(
            table.getLocation(), candidate.editor().encodeMetadata(table.getLocation()));
    Snapshot snapshot = expected.currentSnapshot();
    // That check reads the staged manifests, which a cleanup may have deleted by now.
    Optional<String> damage =
        hasFailure(checkFiles, List.of(ErrorCode.OBJECT_CHANGED))
            ? new SnapshotChecker(table).findAddedDamage(snapshot)
            : Optional.empty();
    // Read afterwards, because an expiry of the version deletes its files too.
    TableHead head = table.loadHead();
    Snapshot published = head.metadata().snapshot(snapshot.snapshotId());
    return published == null
        ? Optional.empty()
        : damage
            .map(description -> "another program has deleted one of its files: " + description)
            .or(() -> findReassignedId(expected, head.metadata(), published))
            .or(() -> findFailedCheck(head, published, runChecks));
  }

  /** The request asserts the ids that were current in {@code base}, and only those. */
  private Optional<String> findReassignedId(
      TableMetadata expected, TableMetadata actual, Snapshot snapshot) {
    int specId = expected.defaultSpecId();
    PartitionSpec spec = actual.specsById().get(specId);
    if (specId != base.metadata().defaultSpecId()
        && spec != null
        && !listTransforms(spec).equals(listTransforms(expected.spec()))) {
      return Optional.of("another engine gave its specId=" + specId + " to other partition fields");
    }
    Schema schema = actual.schemasById().get(snapshot.schemaId());
    return expected.currentSchemaId() != base.metadata().currentSchemaId()
            && schema != null
            && !listFields(schema).equals(listFields(expected.schema()))
        ? Optional.of("another engine gave its schemaId=" + schema.schemaId() + " to other columns")
        : Optional.empty();
  }

  private static List<String> listTransforms(PartitionSpec spec) {
    return spec.fields().stream().map(field -> field.transform() + "/" + field.sourceId()).toList();
  }

  /** Omits the comments and defaults, which a catalog need not keep. */
  private static List<String> listFields(Schema schema) {
    return schema.idToName().keySet().stream()
        .sorted()
        .filter(id -> schema.findType(id).isPrimitiveType())
        .map(id -> id + "/" + schema.findColumnName(id) + "/" + schema.findType(id))
        .toList();
  }

  /** Once a later version exists, a new check may have been stored by that version's job. */
  private Optional<String> findFailedCheck(
      TableHead head, Snapshot snapshot, Consumer<List<String>> runChecks) {
    if (!snapshot.equals(head.metadata().currentSnapshot())) {
      return Optional.empty();
    }
    List<String> passedChecks = commitChecks.listChecks(base);
    return commitChecks.listChecks(head).stream()
        .filter(check -> !passedChecks.contains(check))
        .filter(
            check ->
                hasFailure(
                    () -> runChecks.accept(List.of(check)),
                    List.of(
                        ErrorCode.VERIFICATION_MISMATCH,
                        ErrorCode.INVALID_INPUT,
                        ErrorCode.DATA_ERROR)))
        .findFirst()
        .map(
            check ->
                "it has not passed the check '%s', which another engine stored during the commit"
                    .formatted(check.strip()));
  }

  private static boolean hasFailure(Runnable action, List<ErrorCode> codes) {
    try {
      action.run();
      return false;
    } catch (StagewriteException e) {
      if (!codes.contains(e.getCode())) {
        throw e;
      }
      return true;
    }
  }
}
