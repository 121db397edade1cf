package dev.stagewrite.store.raft;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.PeerOperation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/** Requests the status of a group's other members, with one request in progress for each. */
final class StatusPoller {
  private static final int POLLS_PER_REQUEST = Replica.toPollCount(250);
  private static final int EXPIRY_POLLS = Replica.toPollCount(700);

  private record Response(ReplicaStatus status, long pollIndex) {}

  private final ReplicaEnvironment environment;
  private final int groupIndex;
  private final List<Integer> otherMembers;
  private final Map<Integer, CompletableFuture<ReplicaStatus>> requests = new HashMap<>();
  private final Map<Integer, Response> responses = new HashMap<>();
  private final Map<Integer, String> failures = new TreeMap<>();
  private long pollIndex;

  StatusPoller(ReplicaEnvironment environment, int groupIndex) {
    this.environment = environment;
    this.groupIndex = groupIndex;
    otherMembers = environment.topology().getOtherMembers(groupIndex);
  }

  /**
   * Returns the latest status of each member that has responded recently, by node index. Does not
   * block.
   *
   * @param urgent whether to send requests at this poll even if none is due
   */
  Map<Integer, ReplicaStatus> pollStatuses(boolean urgent) {
    for (int member : otherMembers) {
      CompletableFuture<ReplicaStatus> request = requests.get(member);
      if (request != null && request.isDone()) {
        requests.remove(member, request);
        try {
          responses.put(member, new Response(request.join(), pollIndex));
          failures.remove(member);
        } catch (CompletionException e) {
          responses.remove(member);
          failures.put(member, Failures.convertFailure(e).getMessage());
        }
      }
      if ((urgent || pollIndex % POLLS_PER_REQUEST == 0) && !requests.containsKey(member)) {
        requests.put(member, requestStatus(member));
      }
    }
    pollIndex++;
    responses.values().removeIf(response -> pollIndex - response.pollIndex() > EXPIRY_POLLS);
    return responses.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, response -> response.getValue().status()));
  }

  /** Waits for the recovery status of every other member, and throws if one fails. */
  List<RecoveryStatus> readRecoveryStatuses() {
    return otherMembers.stream()
        .map(
            member ->
                environment.sendRequest(
                    member, PeerOperation.GET_RECOVERY_STATUS, groupIndex, new byte[0]))
        .map(content -> Codec.decodeBytes(content.join(), RecoveryStatus.class))
        .toList();
  }

  Map<Integer, String> getFailures() {
    return failures;
  }

  private CompletableFuture<ReplicaStatus> requestStatus(int member) {
    return environment
        .sendRequest(member, PeerOperation.GET_STATUS, groupIndex, new byte[0])
        .thenApply(content -> Codec.decodeBytes(content, ReplicaStatus.class));
  }
}
