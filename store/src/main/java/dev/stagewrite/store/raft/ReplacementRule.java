package dev.stagewrite.store.raft;

import java.util.List;

/**
 * Decides whether a replica that does not open may give up its entries. model/replica.pml checks
 * the rule. An instance serves one series of failed opens, so every status was requested after the
 * replica closed. A closed replica reports no status, so two members cannot approve each other.
 */
final class ReplacementRule {
  /** A second open keeps a single wrong read from causing a copy of the group. */
  static final int DAMAGE_LIMIT = 2;

  /** About two minutes of opens. It only avoids needless copies; safety does not depend on it. */
  static final int ERROR_LIMIT = 26;

  private int failureCount;
  private int damageCount;
  private List<RecoveryStatus> earlierStatuses = List.of();

  /** Records a failed open, and whether bytes that it read without an error prove damage. */
  void recordFailure(boolean isDamageProven) {
    failureCount++;
    damageCount = isDamageProven ? damageCount + 1 : 0;
  }

  int getFailureCount() {
    return failureCount;
  }

  boolean isDamaged() {
    return damageCount >= DAMAGE_LIMIT;
  }

  /** Returns whether the failures justify asking the other members. */
  boolean isReplacementDue() {
    return isDamaged() || failureCount >= ERROR_LIMIT;
  }

  /** Returns whether the latest statuses of all other members allow the replacement. */
  boolean allowsReplacement(List<RecoveryStatus> statuses) {
    if (statuses.isEmpty() || !isReplacementDue()) {
      return false;
    }
    if (isDamaged()) {
      // The peers cannot catch up after a restart, because their gates wait for this replica.
      return statuses.stream().noneMatch(RecoveryStatus::emptied);
    }
    return arePeersCurrent(statuses);
  }

  /** Files that may be intact need each peer to hold every entry that either of them had. */
  boolean arePeersCurrent(List<RecoveryStatus> statuses) {
    List<RecoveryStatus> targets = earlierStatuses;
    earlierStatuses = statuses.stream().allMatch(RecoveryStatus::caughtUp) ? statuses : List.of();
    return !targets.isEmpty()
        && statuses.stream()
            .allMatch(status -> status.caughtUp() && targets.stream().allMatch(status::hasApplied));
  }
}
