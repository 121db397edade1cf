package dev.stagewrite.cluster.api;

/** Why a batch got an attempt beyond its first. */
public enum ReplayCause {
  /** {@link InjectedFaults#replayFraction} selected the batch. */
  INJECTED,
  /** One of {@link InjectedFaults#zombieCount}. */
  ZOMBIE,
  /** The previous attempt failed, or its worker was lost or drained. */
  REDELIVERY,
  /** The running attempts took much longer than the job's other batches. */
  STRAGGLER,
  /** The running attempt is on a worker that computes slowly. */
  SLOW_WORKER,
  /** The exchange data of the staged batch was lost. */
  RECOVERY,
  /** The previous attempt found some of its input lost, and fetched the rest. */
  LOST_INPUT
}
