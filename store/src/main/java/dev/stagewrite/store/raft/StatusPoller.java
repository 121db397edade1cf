package dev.stagewrite.store.raft;

import dev.stagewrite.store.peer.Codec;
import dev.stagewrite.store.peer.Failures;
import dev.stagewrite.store.peer.Operation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Requests the status of a group's other members, with one request in progress for each. */
final class StatusPoller {
  private final ReplicaEnvironment environment;
  private final int groupIndex;
  private final Map<Integer, CompletableFuture<ReplicaStatus>> requests = new TreeMap<>();
  private final Map<Integer, String> failures = new TreeMap<>();

  StatusPoller(ReplicaEnvironment environment, int groupIndex) {
    this.environment = environment;
    this.groupIndex = groupIndex;
    environment
        .topology()
        .getOtherMembers(groupIndex)
        .forEach(member -> requests.put(member, requestStatus(member)));
  }

  /**
   * Returns the statuses that arrived since the last call, by node index, and requests them again.
   * Does not block.
   */
  Map<Integer, ReplicaStatus> pollStatuses() {
    Map<Integer, ReplicaStatus> statuses = new HashMap<>();
    requests.replaceAll(
        (member, request) -> {
          if (!request.isDone()) {
            return request;
          }
          try {
            statuses.put(member, request.join());
            failures.remove(member);
          } catch (CompletionException e) {
            failures.put(member, Failures.convertFailure(e).getMessage());
          }
          return requestStatus(member);
        });
    return statuses;
  }

  /** Waits for every member's status, and throws if one fails. */
  List<ReplicaStatus> readStatuses() {
    return requests.values().stream().map(CompletableFuture::join).toList();
  }

  Map<Integer, String> getFailures() {
    return failures;
  }

  private CompletableFuture<ReplicaStatus> requestStatus(int member) {
    return environment
        .sendRequest(member, Operation.GET_STATUS, groupIndex, new byte[0])
        .thenApply(content -> Codec.decodeBytes(content, ReplicaStatus.class));
  }
}
