package dev.stagewrite.query.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.commit.VersionChecker;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.Inspection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Runs the checks of a job and of its table, which are SELECT statements that must return no row.
 */
public final class CheckRunner implements VersionChecker {
  private static final int SAMPLE_ROW_COUNT = 5;

  private final Job job;
  private final QueryEvaluator evaluator;
  private final @Nullable InspectionCluster cluster;

  /** The checks that have passed, and that a new head cannot change. */
  private final Set<String> passedChecks = ConcurrentHashMap.newKeySet();

  private CheckRunner(Job job, QueryEvaluator evaluator, @Nullable InspectionCluster cluster) {
    this.job = job;
    this.evaluator = evaluator;
    this.cluster = cluster;
  }

  /** Makes {@code committer} run all checks; large ones on {@code cluster}, if there is one. */
  public static void enableChecks(
      Job job, Committer committer, QueryEvaluator evaluator, @Nullable InspectionCluster cluster) {
    committer.setChecker(
        new CheckRunner(job, evaluator, cluster),
        job.getPlan().producer().path("checks").valueStream().map(JsonNode::asText).toList());
  }

  @Override
  public void checkVersion(Proposal proposal, List<String> checks) {
    Inspection inspection = Inspection.ofProposal(job.getId(), proposal, SAMPLE_ROW_COUNT);
    for (String check : checks.stream().filter(check -> !passedChecks.contains(check)).toList()) {
      QueryResult result = evaluator.runQuery(inspection.toRequest(job.getTable(), check), cluster);
      if (!result.rows().isEmpty()) {
        throw StagewriteException.of(
            ErrorCode.VERIFICATION_MISMATCH,
            "Job '%s' was not committed, because its check returned %s%d %s. Check: %s. Rows: %s",
            job.getId(),
            result.isTruncated() ? "more than " : "",
            result.rows().size(),
            result.rows().size() == 1 ? "row" : "rows",
            check.strip(),
            new String(Json.encodeValue(result.rows()), UTF_8));
      }
      if (ResultFiles.hasResult(job) && !mayDependOnHead(check, proposal)) {
        passedChecks.add(check);
      }
    }
  }

  private boolean mayDependOnHead(String check, Proposal proposal) {
    Location file = proposal.metadataFile();
    TableMetadata metadata = Table.parseMetadata(file, job.getTable().getStore().readObject(file));
    return InspectedVersion.findScope(job, metadata, check).mayReadTable(check);
  }
}
