package dev.stagewrite.planner.statement;

import dev.stagewrite.core.OutdatedPlanException;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.planner.source.PinnedDefinition;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Refuses a repeated submission whose views or macros differ from those of its job. */
public final class DefinitionChecker {
  private DefinitionChecker() {}

  /** Refuses to resume {@code job} if one of its views or macros was replaced or dropped. */
  public static void checkOpenJob(Job job) {
    findChange(job.getTable(), PinnedDefinition.listForJob(job))
        .ifPresent(
            label -> {
              throw new OutdatedPlanException(
                  "%s was replaced or dropped after job '%s' was planned. Nothing was published. To plan the job again, add --restart"
                      .formatted(label, job.getId()));
            });
  }

  /**
   * Refuses to resume a plan of release 0.4.0, which pinned no view or macro, unless {@code
   * definitionLister} finds none now, or {@code planner} expands them to the same query. Only the
   * second case reads the present inputs.
   */
  public static void checkUnpinnedJob(
      Job job,
      Function<Optional<TableHead>, List<PinnedDefinition>> definitionLister,
      JobOpener.Planner planner) {
    if (!job.hasUnpinnedPlan() || job.getTable().getEnvironment().warehouse() == null) {
      return;
    }
    Optional<TableHead> head = job.getTable().findHead();
    List<PinnedDefinition> definitions;
    JobDefinition current;
    try {
      definitions = definitionLister.apply(head);
      if (definitions.isEmpty()) {
        return;
      }
      current = planner.defineJob(head);
    } catch (StagewriteException e) {
      throw new StagewriteException(
          e.getCode(),
          "Job '%s' was planned by an earlier release, and its views and macros cannot be compared: %s"
              .formatted(job.getId(), e.getMessage()),
          e);
    }
    if (!current.producer().path("sql").equals(job.getPlan().producer().path("sql"))) {
      throw new OutdatedPlanException(
          "One of %s may have been replaced after an earlier release planned job '%s'. Nothing was published. To plan the job again, add --restart"
              .formatted(definitions.stream().map(PinnedDefinition::label).toList(), job.getId()));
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
