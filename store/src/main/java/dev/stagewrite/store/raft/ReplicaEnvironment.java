package dev.stagewrite.store.raft;

import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.Topology;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import java.util.concurrent.CompletableFuture;

/**
 * What the replicas of a node share.
 *
 * @param raftContext the event loop that carries Raft messages only
 */
public record ReplicaEnvironment(
    Topology topology,
    DataDirectory directory,
    StorageSettings settings,
    Context raftContext,
    PeerClient raftClient) {
  CompletableFuture<byte[]> sendRequest(
      int nodeIndex, PeerOperation operation, int groupIndex, byte[] content) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    raftContext.runOnContext(
        unused ->
            raftClient
                .callPeer(nodeIndex, operation, groupIndex, Buffer.buffer(content))
                .onSuccess(body -> response.complete(body.getBytes()))
                .onFailure(response::completeExceptionally));
    return response;
  }
}
