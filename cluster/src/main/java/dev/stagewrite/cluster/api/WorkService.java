package dev.stagewrite.cluster.api;

import dev.stagewrite.core.job.Fragment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a worker asks of a coordinator, in process or over HTTP. */
public interface WorkService {
  /**
   * Passes on the slot's previous result, and returns its next batch after waiting a short time for
   * one.
   */
  WorkResponse exchangeWork(WorkRequest request);

  /** Renews the leases of the running assignments. */
  void renewLeases(Heartbeat heartbeat);

  /** A slot's request; {@code report} is the result of its previous assignment. */
  record WorkRequest(@Nullable Report report) {}

  /** The reply; {@code assignment} is null if there is no work. */
  record WorkResponse(@Nullable Assignment assignment) {}

  /**
   * One delivery of a batch. A zombie delivery is an injected fault: it stages only after the job
   * has ended.
   */
  record Assignment(String id, JobKey job, int batchIndex, boolean isZombie) {}

  /**
   * The result of an assignment: the record that won, or a failure. Both are null if the job had
   * ended.
   */
  record Report(Assignment assignment, @Nullable Fragment fragment, @Nullable Failure failure) {}

  /** The assignments that a worker is running. */
  record Heartbeat(List<String> assignmentIds) {}
}
