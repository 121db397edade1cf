package dev.stagewrite.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SpaceReclaimerTest {
  private static boolean canTakeSnapshot(int peerCount, long... lastEntryIndexes) {
    return SpaceReclaimer.canTakeSnapshot(
        2000,
        Arrays.stream(lastEntryIndexes)
            .mapToObj(index -> new ReplicaStatus(1, 1, index, true, true, 0, false))
            .toList(),
        peerCount,
        1024);
  }

  @Test
  void takesNoSnapshotWhilePeerIsDownOrLags() {
    assertThat(canTakeSnapshot(2, 2000)).isFalse();
    assertThat(canTakeSnapshot(2, 2000, 700)).isFalse();
  }

  @Test
  void takesSnapshotWhileAllPeersAreCurrent() {
    assertThat(canTakeSnapshot(2, 2000, 1900)).isTrue();
    assertThat(canTakeSnapshot(0)).isTrue();
  }
}
