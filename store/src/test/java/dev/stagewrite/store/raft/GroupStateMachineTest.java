package dev.stagewrite.store.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.BodyListener;
import dev.stagewrite.store.state.Database;
import dev.stagewrite.store.state.MutationBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a storage failure, the state machine must serve nothing until it is reopened. */
class GroupStateMachineTest implements BodyListener {
  private GroupStateMachine stateMachine;

  @BeforeEach
  void openStateMachine(@TempDir Path directory) throws IOException {
    Database.loadLibrary(directory);
    Files.createDirectory(directory.resolve("snapshots"));
    stateMachine = new GroupStateMachine(directory, this, new SegmentDirectorySync(directory));
    stateMachine.reinitialize();
    assertThat(applyEntry(1).getContent()).isNotEmpty();
  }

  @AfterEach
  void closeStateMachine() {
    stateMachine.close();
  }

  private Message applyEntry(long index) {
    ByteString content =
        ByteString.copyFrom(Codec.encodeBytes(new MutationBatch(0, index, 0, 0, 0, List.of())));
    LogEntryProto entry =
        LogEntryProto.newBuilder()
            .setTerm(1)
            .setIndex(index)
            .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(content))
            .build();
    return stateMachine
        .applyTransaction(
            TransactionContext.newBuilder()
                .setServerRole(RaftPeerRole.FOLLOWER)
                .setStateMachine(stateMachine)
                .setLogEntry(entry)
                .build())
        .join();
  }

  @Test
  void reportsFailedEntryWithoutThrowing() {
    stateMachine.getState().database().close();
    assertThat(applyEntry(2).getContent()).isEmpty();
    assertThat(stateMachine.getFailure()).isNotNull();
    assertThat(stateMachine.getLastAppliedTermIndex().getIndex()).isEqualTo(1);
  }

  @Test
  void servesNoReadOrSnapshotAfterSkippedEntry() {
    stateMachine.reportFailure(new IOException("No space left on device"));
    assertThat(applyEntry(2).getContent()).isEmpty();
    assertThatThrownBy(() -> stateMachine.getState().readValues(List.of("key")))
        .isInstanceOf(StoreException.class);
    assertThatThrownBy(stateMachine::takeSnapshot)
        .isInstanceOf(IOException.class)
        .hasMessageContaining("closed");
  }

  @Override
  public void handleBodyAdded(BodyId body) {}

  @Override
  public void handleBodyRemoved(BodyId body) {}

  @Override
  public void handleStateLoaded() {}
}
