package dev.stagewrite.store.raft;

import dev.stagewrite.store.peer.Topology;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election once two members have lost their leader, on the one with the better log, so
 * that votes are not split. The random timers of Ratis are longer, and remain as the fallback.
 */
final class ElectionTrigger {
  static final long ELECTION_TIMEOUT_MILLIS = 900;
  private static final Logger LOGGER = LoggerFactory.getLogger(ElectionTrigger.class);
  private static final int UNREACHABLE_POLL_LIMIT = Replica.toPollCount(700);
  private static final int CANDIDATE_POLL_LIMIT =
      Replica.toPollCount(RaftConfiguration.MAXIMUM_ELECTION_TIMEOUT_MILLIS);
  private final int groupIndex;
  private final int nodeIndex;
  private final Comparator<Map.Entry<Integer, ReplicaStatus>> candidateOrder;
  private int unreachablePollCount;
  private int candidatePollCount;
  private boolean isLeaderSlow;

  ElectionTrigger(Topology topology, int groupIndex) {
    this.groupIndex = groupIndex;
    nodeIndex = topology.nodeIndex();
    List<Integer> members = topology.getMembers(groupIndex);
    candidateOrder =
        Map.Entry.<Integer, ReplicaStatus>comparingByValue(
                Comparator.comparing(ReplicaStatus::toLastEntry)
                    .thenComparing(ReplicaStatus::hasSpace))
            .thenComparingInt(candidate -> -members.indexOf(candidate.getKey()));
  }

  /** A slow leader counts as an unreachable one. */
  void setLeaderSlow(boolean isSlow) {
    isLeaderSlow = isSlow;
  }

  /** Is called at every poll, with the statuses of the members that respond. */
  void checkLeader(RaftMember member, Map<Integer, ReplicaStatus> peers) {
    // A leader that sends heartbeats but accepts no connection cannot serve the other nodes.
    int leaderIndex = member.findLeader().orElse(nodeIndex);
    unreachablePollCount =
        leaderIndex == nodeIndex || peers.containsKey(leaderIndex) ? 0 : unreachablePollCount + 1;
    member.setLeaderUnreachable(isLeaderSlow || unreachablePollCount >= UNREACHABLE_POLL_LIMIT);
    candidatePollCount = member.isCandidate() ? candidatePollCount + 1 : 0;
    ReplicaStatus own = member.getStatus();
    try {
      if (candidatePollCount >= CANDIDATE_POLL_LIMIT) {
        // If Ratis cannot save a candidate's term, the replica stays a candidate with no timer.
        member.adoptTerm(own.term());
      } else if (candidatePollCount == 0
          && member.getGate().isSufficient(own.toLastEntry())
          && isBestCandidate(own, peers)) {
        LOGGER.info(
            "group={} has no leader in term {} and starts an election", groupIndex, own.term());
        member.startElection();
      }
    } catch (IOException e) {
      // The log is intact, and a reopened replica would have to wait for all other members.
      LOGGER.warn("group={} cannot save its vote: {}", groupIndex, e.getMessage());
    }
  }

  /** Returns whether this and another member lack a leader, and no such member is better. */
  boolean isBestCandidate(ReplicaStatus own, Map<Integer, ReplicaStatus> peers) {
    return needsLeader(own)
        && peers.entrySet().stream()
            .filter(peer -> needsLeader(peer.getValue()))
            .max(candidateOrder)
            .filter(best -> candidateOrder.compare(Map.entry(nodeIndex, own), best) > 0)
            .isPresent();
  }

  static boolean needsLeader(ReplicaStatus status) {
    return status.fenced() && status.leaderSilenceMillis() >= ELECTION_TIMEOUT_MILLIS;
  }
}
