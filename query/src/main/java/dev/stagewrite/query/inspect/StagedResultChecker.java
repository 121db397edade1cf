package dev.stagewrite.query.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.EngineSettings;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.input.InputFile;
import dev.stagewrite.query.plan.QueryPlan;
import java.util.List;

/**
 * Runs the checks of a job, which are SELECT statements that must return no row, over its staged
 * result.
 */
public final class StagedResultChecker {
  private static final int SAMPLE_ROW_COUNT = 5;

  private StagedResultChecker() {}

  /**
   * Throws {@link ErrorCode#VERIFICATION_MISMATCH} if a check returns a row. Without checks it
   * reads nothing.
   */
  public static void checkStagedResult(Job job, Committer committer) {
    if (job.getPlan().producer().path("checks").isEmpty()) {
      return;
    }
    QueryPlan plan = QueryPlan.of(job);
    List<InputFile> files =
        committer.listStagedFiles().stream()
            .map(file -> new InputFile(file.location(), file.sizeBytes(), null))
            .toList();
    TableQuery query = new TableQuery(job.getTable().getEnvironment());
    try (Engine engine =
        plan.session().openEngine(EngineSettings.ofAllCores(ScratchDirectory.getDefaultRoot()))) {
      for (String check : plan.checks()) {
        QueryResult result =
            query.queryFiles(
                engine,
                job.getTable().getLocation(),
                job.getSpec().schema(),
                files,
                check,
                SAMPLE_ROW_COUNT);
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
      }
    }
  }
}
