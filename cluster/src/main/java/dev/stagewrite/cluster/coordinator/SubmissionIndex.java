package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.SubmissionKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Maps each submission to the job whose outcome it gets. Thread-safe. */
final class SubmissionIndex {
  /** The client of a submission that is beyond either limit resends it. */
  private static final int RETAINED_SUBMISSION_COUNT = 1000;

  private static final int REGISTERED_IDS_PER_JOB = 16;

  /** Oldest first. */
  private final Map<SubmissionKey, ManagedJob> jobs = new LinkedHashMap<>();

  synchronized void addSubmission(SubmissionKey key, ManagedJob job) {

    jobs.put(key, job);
    if (jobs.size() > RETAINED_SUBMISSION_COUNT) {
      jobs.entrySet().stream()
          .filter(entry -> !entry.getValue().getState().isActive())
          .map(Map.Entry::getKey)
          .findFirst()
          .ifPresent(jobs::remove);
    }
  }

  /** Returns empty if the submission is unknown, or if its job was stopped without an outcome. */
  synchronized Optional<ManagedJob> findJob(SubmissionKey key) {
    return Optional.ofNullable(jobs.get(key))
        .filter(job -> job.getState() != LifecycleState.STOPPED);
  }

  /** Otherwise the clients of two restarts would resend them in turn, without end. */
  synchronized void transferSubmissions(ManagedJob source, ManagedJob target) {
    jobs.replaceAll((key, job) -> job.equals(source) ? target : job);
  }

  /** Returns the ids of the latest submissions of {@code job}. */
  synchronized List<String> listIds(ManagedJob job) {
    List<String> ids =
        jobs.entrySet().stream()
            .filter(entry -> entry.getValue().equals(job))
            .map(entry -> Objects.requireNonNull(entry.getKey().submissionId()))
            .toList();
    return ids.subList(Math.max(0, ids.size() - REGISTERED_IDS_PER_JOB), ids.size());
  }
}
