package dev.stagewrite.store.raft;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Starts an election as soon as both followers have lost their leader. Ratis alone needs one to two
 * election timeouts, and more after a split vote; its timers remain as the fallback.
 */
final class FailoverTrigger {
  private static final long SILENCE_LIMIT_MILLIS = 900;
  private final ReplicaEnvironment environment;
  private final int groupIndex;
  private @Nullable StatusPoller poller;

  FailoverTrigger(ReplicaEnvironment environment, int groupIndex) {
    this.environment = environment;
    this.groupIndex = groupIndex;
  }

  /** Is called periodically, and does not wait for the peers. */
  void checkLeader(RaftMember member) throws IOException {
    ReplicaStatus own = member.getStatus();
    if (own.leaderSilenceMillis() < SILENCE_LIMIT_MILLIS) {
      poller = null;
    } else if (poller == null) {
      poller = new StatusPoller(environment, groupIndex);
    } else if (poller.pollStatuses().entrySet().stream()
        .anyMatch(peer -> wouldWinVote(own, peer.getKey(), peer.getValue()))) {
      member.startElection();
    }
  }

  /** Holds for at most one of two followers, so they do not split the vote. */
  private boolean wouldWinVote(ReplicaStatus own, int peerIndex, ReplicaStatus peer) {
    int logOrder = own.toLastEntry().compareTo(peer.toLastEntry());
    return peer.fenced()
        && peer.term() == own.term()
        && (!peer.leaderKnown() || peer.leaderSilenceMillis() >= SILENCE_LIMIT_MILLIS)
        && (logOrder > 0 || (logOrder == 0 && environment.topology().nodeIndex() < peerIndex));
  }
}
