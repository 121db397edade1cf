package dev.stagewrite.planner.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.source.PinnedDefinition;
import java.util.List;
import java.util.Optional;

/** Refuses a repeated submission whose views or macros differ from those of its job. */
public final class DefinitionChecker {
  private DefinitionChecker() {}

  /** Refuses to resume {@code job} if one of its views or macros was replaced or dropped. */
  public static void checkOpenJob(Job job) {
    findChange(job.getTable(), PinnedDefinition.listForJob(job))
        .ifPresent(
            label -> {
              throw StagewriteException.ofInvalidInput(
                  "%s was replaced or dropped after job '%s' was planned. Nothing was published. To plan the job again, add --restart",
                  label, job.getId());
            });
  }

  /** Refuses to report the commit in {@code state} after such a change. */
  public static void checkCommittedJob(Table table, String jobId, JobState state) {
    findChange(table, PinnedDefinition.listForCommit(table, jobId, state))
        .ifPresent(
            label -> {
              throw StagewriteException.ofInvalidInput(
                  "Job '%s' was already published, and this run wrote nothing. %s was replaced or dropped since. To publish the current rows, use another job id",
                  jobId, label);
            });
  }

  private static Optional<String> findChange(Table table, List<PinnedDefinition> definitions) {
    Warehouse warehouse = new Warehouse(table.getEnvironment());
    return definitions.stream()
        .filter(
            pinned -> warehouse.findDefinition(pinned.location()).filter(pinned::hasText).isEmpty())
        .map(PinnedDefinition::label)
        .findFirst();
  }
}
