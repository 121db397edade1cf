package dev.stagewrite.cluster.coordinator;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.stagewrite.cluster.api.JobComparison;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.source.InputInventory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lets a scheduler tell a repetition of a job from a new write. It writes nothing. */
final class JobComparator {
  private JobComparator() {}

  static JobComparison compareJob(Environment environment, QueryRequest request) {
    Table table = Table.at(environment, request.table());
    JobState state =
        new JobStateMachine(table, request.jobId())
            .findState()
            .map(JobStateMachine.Observation::state)
            .orElse(null);
    if (state == null) {
      return new JobComparison(null, false, false, null, false);
    }
    boolean hasSameOptions = JobEntry.of(JobSubmission.of(request), 0).hasOptionsOf(state);
    boolean hasSameInputs =
        hasSameOptions
            && state.status() != JobState.Status.ABORTED
            && testJob(
                table,
                request,
                state,
                job -> InputInventory.checkInputs(job, request.inputs()).isEmpty());
    return new JobComparison(
        state.status(),
        hasSameOptions,
        hasSameInputs,
        hasSameOptions ? null : listDifferentOptions(table, request, state),
        hasSameOptions
            && !hasSameInputs
            && state.status() == JobState.Status.COMMITTED
            && testJob(table, request, state, InputInventory::hasModifiedFile));
  }

  private static @Nullable List<String> listDifferentOptions(
      Table table, QueryRequest request, JobState state) {
    Map<String, String> stored;
    try {
      stored = splitInputs(Job.load(table, request.jobId(), state).getPlan().options());
    } catch (StagewriteException e) {
      if (e.getCode().isRetryable()) {
        throw e;
      }
      return null; // The plan is gone because the job was aborted or its version expired.
    }
    Map<String, String> requested = splitInputs(request.toOptions());
    Set<String> names = new TreeSet<>(stored.keySet());
    names.addAll(requested.keySet());
    names.removeIf(name -> Objects.equals(stored.get(name), requested.get(name)));
    if (names.contains("sql")) {
      // The SQL determines which inputs and parameters exist.
      names.removeIf(
          name ->
              (name.startsWith("input ") || name.startsWith("parameter "))
                  && stored.containsKey(name) != requested.containsKey(name));
    }
    return List.copyOf(names);
  }

  /** Replaces the option {@code inputs} by one option {@code input NAME} for each input. */
  private static Map<String, String> splitInputs(Map<String, String> options) {
    Map<String, String> result = new HashMap<>(options);
    try {
      Json.MAPPER
          .readTree(Objects.requireNonNullElse(result.remove("inputs"), "{}"))
          .properties()
          .forEach(input -> result.put("input " + input.getKey(), input.getValue().toString()));
      return result;
    } catch (JsonProcessingException e) {
      return options; // Another producer defines the format of its own options.
    }
  }

  private static boolean testJob(
      Table table, QueryRequest request, JobState state, Predicate<Job> predicate) {
    try {
      return predicate.test(Job.load(table, request.jobId(), state));
    } catch (StagewriteException e) {
      if (e.getCode().isRetryable()) {
        throw e;
      }
      // An input file was replaced, or the plan is gone because its version expired.
      return false;
    }
  }
}
