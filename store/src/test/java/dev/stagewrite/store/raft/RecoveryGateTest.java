package dev.stagewrite.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class RecoveryGateTest {
  private final RecoveryGate gate = new RecoveryGate(2);

  private static ReplicaStatus createStatus(long term, long lastTerm, long lastIndex) {
    return new ReplicaStatus(term, lastTerm, lastIndex, true, true, 0, true);
  }

  @Test
  void needsReportOfEveryOtherMember() {
    gate.recordStatus(1, createStatus(4, 3, 10));
    gate.recordStatus(1, createStatus(4, 3, 10));
    assertThat(gate.findFenceTerm()).isEmpty();
    assertThat(gate.isSufficient(TermIndex.valueOf(9, 99))).isFalse();
    gate.recordStatus(2, createStatus(3, 3, 20));
    assertThat(gate.findFenceTerm()).hasValue(4);
  }

  @Test
  void supportsOnlyLogsAsRecentAsEveryReport() {
    gate.recordStatus(1, createStatus(3, 3, 10));
    gate.recordStatus(2, createStatus(3, 3, 20));
    gate.markFenced();
    assertThat(gate.isSufficient(TermIndex.valueOf(3, 19))).isFalse();
    assertThat(gate.isSufficient(TermIndex.valueOf(2, 50))).isFalse();
    assertThat(gate.isSufficient(TermIndex.valueOf(4, 11))).isTrue();
    gate.recordApplied(TermIndex.valueOf(3, 19));
    assertThat(gate.isCaughtUp()).isFalse();
    gate.recordStatus(2, createStatus(3, 3, 500));
    gate.recordApplied(TermIndex.valueOf(3, 20));
    assertThat(gate.isCaughtUp()).isTrue();
  }
}
