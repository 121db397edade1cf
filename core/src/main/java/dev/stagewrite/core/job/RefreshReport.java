package dev.stagewrite.core.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import java.util.Map;
import java.util.Optional;

/**
 * How a job of {@code run --incremental} computes its version.
 *
 * @param reason says what is recomputed, and why
 */
public record RefreshReport(Method method, String reason) {
  private static final String METHOD_PROPERTY = "stagewrite.refresh-method";
  private static final String REASON_PROPERTY = "stagewrite.refresh-reason";

  /** What the job computes. */
  public enum Method {
    /** All rows. */
    FULL,
    /** The rows with the keys that the changes affect. */
    INCREMENTAL,
    /** No row. */
    UNCHANGED
  }

  /** Returns the report that the producer of {@code plan} has stated. */
  public static Optional<RefreshReport> findInPlan(JobPlan plan) {
    return Optional.of(plan.producer().at("/report/refresh"))
        .filter(JsonNode::isObject)
        .map(report -> Json.decodeTree(report, RefreshReport.class, "of the refresh"));
  }

  /** Returns the report in the summary of a snapshot. */
  public static Optional<RefreshReport> findInSummary(Map<String, String> summary) {
    return Optional.ofNullable(summary.get(METHOD_PROPERTY))
        .map(
            name ->
                new RefreshReport(Method.valueOf(name), summary.getOrDefault(REASON_PROPERTY, "")));
  }

  Map<String, String> toSummary() {
    return Map.of(METHOD_PROPERTY, method.name(), REASON_PROPERTY, reason);
  }
}
