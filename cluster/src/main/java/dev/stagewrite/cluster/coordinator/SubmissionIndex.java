package dev.stagewrite.cluster.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.api.SubmissionKey;
import dev.stagewrite.core.Digests;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Maps each submission that has an id to the job whose outcome it gets. Thread-safe. */
final class SubmissionIndex {
  /** The client of a submission that is beyond either limit resends it. */
  private static final int RETAINED_SUBMISSION_COUNT = 1000;

  private static final int REGISTERED_IDS_PER_JOB = 16;
  private static final int REGISTERED_COMMIT_COUNT = 256;

  /** Oldest first. */
  private final Map<SubmissionKey, ManagedJob> jobs = new LinkedHashMap<>();

  private List<String> earlierCommits = List.of();

  /** Takes the result of a predecessor's {@link #listCommits}. */
  synchronized void restoreCommits(List<String> digests) {
    earlierCommits = digests;
  }

  /** Returns whether the job of a submission was committed in an earlier term. */
  synchronized boolean wasCommitted(SubmissionKey key) {
    return earlierCommits.contains(computeDigest(key));
  }

  /** Returns the digests of the latest submissions whose job has committed. */
  synchronized List<String> listCommits() {
    List<SubmissionKey> committed =
        jobs.entrySet().stream()
            .filter(entry -> entry.getValue().isCommitted())
            .map(Map.Entry::getKey)
            .toList();
    return selectLast(
        Stream.concat(
                earlierCommits.stream(),
                selectLast(committed, REGISTERED_COMMIT_COUNT).stream()
                    .map(SubmissionIndex::computeDigest))
            .toList(),
        REGISTERED_COMMIT_COUNT);
  }

  private static String computeDigest(SubmissionKey key) {
    String text = key.table() + "\n" + key.jobId() + "\n" + key.submissionId();
    return Digests.computeSha256(text.getBytes(UTF_8)).substring(0, 16);
  }

  private static <T> List<T> selectLast(List<T> values, int count) {
    return values.subList(Math.max(0, values.size() - count), values.size());
  }

  /** Ignores a {@code key} without an id. */
  synchronized void addSubmission(SubmissionKey key, ManagedJob job) {
    if (key.submissionId() == null) {
      return;
    }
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
    return selectLast(ids, REGISTERED_IDS_PER_JOB);
  }
}
