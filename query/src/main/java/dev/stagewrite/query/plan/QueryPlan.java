package dev.stagewrite.query.plan;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.input.PinnedInput;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The part of a stored plan that all batches of a query share.
 *
 * @param splitInput the input that is divided into batches, without its files
 * @param smallInputs the inputs that every batch reads whole
 */
public record QueryPlan(
    String sql,
    String queryClass,
    PinnedInput splitInput,
    List<PinnedInput> smallInputs,
    Map<String, Set<String>> columnsRead) {
  /** Returns the query plan of a job. */
  public static QueryPlan of(Job job) {
    if (!job.getPlan().producer().has("sql")) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' has no query; its files come from another producer", job.getId());
    }
    return Json.MAPPER.convertValue(job.getPlan().producer(), QueryPlan.class);
  }
}
