package dev.stagewrite.store.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Protects a group from a replica whose disk was emptied or rolled back. A replica cannot tell that
 * from a normal restart, so every start passes three stages:
 *
 * <ol>
 *   <li>It ignores all Raft messages until every other member has reported its term and last entry.
 *       Each vote or acknowledgement that it may have forgotten is covered by those reports.
 *   <li>Fenced: it adopts the highest reported term as if it had voted in it, and accepts entries.
 *       It supports only candidates, itself included, whose log is as recent as every reported one.
 *   <li>Caught up: it has applied a log that recent, and the rules of Raft suffice.
 * </ol>
 */
final class RecoveryGate {
  private final int otherMemberCount;
  private final Map<Integer, TermIndex> lastEntries = new HashMap<>();
  private long highestTerm;
  private volatile boolean fenced;
  private volatile boolean caughtUp;

  RecoveryGate(int otherMemberCount) {
    this.otherMemberCount = otherMemberCount;
  }

  /** Records a status that was requested after this replica started. */
  synchronized void recordStatus(int nodeIndex, ReplicaStatus status) {
    // Any report since the start is sufficient. The lowest stays attainable under load, and when
    // its sender loses an uncommitted tail.
    lastEntries.merge(
        nodeIndex,
        status.toLastEntry(),
        (first, second) -> first.compareTo(second) <= 0 ? first : second);
    highestTerm = Math.max(highestTerm, status.term());
  }

  /** Returns the term to adopt, once every other member has reported. */
  synchronized OptionalLong findFenceTerm() {
    return lastEntries.size() == otherMemberCount
        ? OptionalLong.of(highestTerm)
        : OptionalLong.empty();
  }

  void markFenced() {
    fenced = true;
  }

  /**
   * Returns whether a log that ends at {@code lastEntry} holds every entry that this replica may
   * have forgotten.
   */
  synchronized boolean isSufficient(TermIndex lastEntry) {
    return caughtUp
        || (fenced
            && lastEntries.values().stream()
                .allMatch(reported -> lastEntry.compareTo(reported) >= 0));
  }

  void recordApplied(TermIndex applied) {
    caughtUp = isSufficient(applied);
  }

  boolean isFenced() {
    return fenced;
  }

  boolean isCaughtUp() {
    return caughtUp;
  }
}
