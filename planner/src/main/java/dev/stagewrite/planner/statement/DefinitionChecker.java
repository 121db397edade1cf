package dev.stagewrite.planner.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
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

  /**
   * Refuses to resume a plan of release 0.4.0, which pinned no view or macro, unless {@code
   * planner} expands none now, or expands them to the same query.
   */
  public static void checkUnpinnedJob(Job job, JobOpener.Planner planner) {
    if (!job.hasUnpinnedPlan() || job.getTable().getEnvironment().warehouse() == null) {
      return;
    }
    JobDefinition current;
    try {
      current = planner.defineJob(job.getTable().findHead());
    } catch (StagewriteException e) {
      throw new StagewriteException(
          e.getCode(),
          "Job '%s' was planned by an earlier release, and its views and macros cannot be compared: %s"
              .formatted(job.getId(), e.getMessage()),
          e);
    }
    List<String> labels =
        PinnedDefinition.listForDefinition(current).stream().map(PinnedDefinition::label).toList();
    if (!labels.isEmpty()
        && !current.producer().path("sql").equals(job.getPlan().producer().path("sql"))) {
      throw StagewriteException.ofInvalidInput(
          "One of %s may have been replaced after an earlier release planned job '%s'. Nothing was published. To plan the job again, add --restart",
          labels, job.getId());
    }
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
