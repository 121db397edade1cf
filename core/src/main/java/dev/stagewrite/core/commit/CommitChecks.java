package dev.stagewrite.core.commit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checks that a job's version must pass: its own, and those stored in the table. Thread-safe.
 */
final class CommitChecks {
  private final Job job;
  private volatile VersionChecker checker = this::refuseChecks;
  private volatile List<String> jobChecks;

  CommitChecks(Job job) {
    this.job = job;
    this.jobChecks =
        job.getPlan().producer().path("checks").valueStream().map(JsonNode::asText).toList();
  }

  void setChecker(VersionChecker newChecker, List<String> checks) {
    checker = newChecker;
    jobChecks = List.copyOf(checks);
  }

  void runChecks(VersionChecker.Proposal proposal, List<String> checks) {
    checker.checkVersion(proposal, checks);
  }

  List<String> listChecks(@Nullable TableHead head) {
    return TableLayout.isInspection(job.getId())
        ? List.of()
        : Stream.concat(
                jobChecks.stream(),
                TableProperties.listChecks(
                    Optional.ofNullable(head), job.getPlan().properties(), job.getPlan().mode())
                    .stream())
            .toList();
  }

  private void refuseChecks(VersionChecker.Proposal unused, List<String> checks) {
    throw StagewriteException.ofInvalidInput(
        "Commit of job '%s' refused: it has checks or table %s has stored checks, %s, which this writer cannot run. Commit it with: stagewrite job commit --table %2$s --job-id %1$s",
        job.getId(), job.getTable().getLocation(), checks);
  }
}
