package dev.stagewrite.store.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.peer.PeerAuthenticator;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerPort;
import dev.stagewrite.store.peer.PeerSecurity;
import dev.stagewrite.store.peer.Topology;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.BodyListener;
import dev.stagewrite.store.state.Database;
import dev.stagewrite.store.state.Mutation;
import dev.stagewrite.store.state.MutationBatch;
import io.vertx.core.Vertx;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RaftMemberTest implements BodyListener {
  private final CompletableFuture<Void> applying = new CompletableFuture<>();
  private final CompletableFuture<Void> closing = new CompletableFuture<>();

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void reopensAfterUpdaterFailsDuringClose(@TempDir Path root) throws IOException {
    Database.loadLibrary(root);
    Topology topology = Topology.SINGLE_NODE;
    Vertx vertx = Vertx.vertx();
    try (DataDirectory directory = new DataDirectory(root, topology, 0)) {
      ReplicaEnvironment environment =
          new ReplicaEnvironment(
              topology,
              directory,
              StorageSettings.DEFAULT,
              vertx.getOrCreateContext(),
              new PeerClient(
                  vertx,
                  topology,
                  new PeerAuthenticator(
                      topology, new PeerSecurity("secret", null, null), directory::getIdentity),
                  PeerPort.RAFT));
      CompletableFuture<Boolean> commitFailed;
      try (RaftMember member = startLeader(environment)) {
        commitFailed =
            member
                .commitBatch(encodeBatch())
                .handle((response, failure) -> closing.complete(null) && failure != null);
        applying.join();
      }
      assertThat(commitFailed).isCompletedWithValue(true);
      try (RaftMember member = startLeader(environment)) {
        assertThat(member.getState().readValues(List.of("key")).get(0).decodeEntry()).isPresent();
      }
    } finally {
      vertx.close().await();
    }
  }

  private RaftMember startLeader(ReplicaEnvironment environment) throws IOException {
    RaftMember member =
        new RaftMember(environment, 0, environment.directory().getGroupDirectory(0), this);
    member.startServer();
    member.startElection();
    while (!member.isLeader() || member.getLastApplied().getTerm() < member.getStatus().term()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
    return member;
  }

  private static byte[] encodeBatch() {
    BodyId body = new BodyId(0, 1, 0, 1 << 20, 7);
    Entry entry =
        new Entry("key", body.sizeBytes(), "etag", 0, Map.of(), body.toName().getBytes(UTF_8));
    return Codec.encodeBytes(
        new MutationBatch(0, 1, 0, 0, 0, List.of(new Mutation("key", entry, Condition.NONE))));
  }

  /** Fails the updater thread of Ratis once, while {@code close} waits for it. */
  @Override
  public void handleBodyAdded(BodyId body) {
    if (applying.complete(null)) {
      closing.join();
      new CompletableFuture<>().completeOnTimeout(true, 200, TimeUnit.MILLISECONDS).join();
      throw new IOError(new IOException("No space left on device"));
    }
  }

  @Override
  public void handleBodyRemoved(BodyId body) {}

  @Override
  public void handleStateLoaded() {}
}
