package dev.stagewrite.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReplacementRuleTest {
  private static final RecoveryStatus RESTARTED = new RecoveryStatus(false, false, 1, 9, 0, -1);
  private static final RecoveryStatus EMPTIED = new RecoveryStatus(true, false, 1, 1, 1, 1);
  private final ReplacementRule rule = new ReplacementRule();

  private static RecoveryStatus createCaughtUp(long lastIndex, long appliedIndex) {
    return new RecoveryStatus(false, true, 1, lastIndex, 1, appliedIndex);
  }

  private void recordFailures(int count, boolean isDamageProven) {
    for (int index = 0; index < count; index++) {
      rule.recordFailure(isDamageProven);
    }
  }

  private boolean allowsTwice(RecoveryStatus... statuses) {
    rule.allowsReplacement(List.of(statuses));
    return rule.allowsReplacement(List.of(statuses));
  }

  @Test
  void damageNeedsPeersThatWereNotEmptied() {
    recordFailures(ReplacementRule.DAMAGE_LIMIT, true);
    assertThat(allowsTwice()).as("a single node").isFalse();
    assertThat(allowsTwice(createCaughtUp(9, 9), EMPTIED)).isFalse();
    assertThat(allowsTwice(RESTARTED, RESTARTED)).isTrue();
  }

  @Test
  void briefErrorsReplaceNothing() {
    recordFailures(1, true);
    recordFailures(ReplacementRule.ERROR_LIMIT - 2, false);
    assertThat(allowsTwice(createCaughtUp(9, 9), createCaughtUp(9, 9))).isFalse();
  }

  @Test
  void lastingErrorsNeedTwoCompleteCopies() {
    recordFailures(ReplacementRule.ERROR_LIMIT, false);
    assertThat(allowsTwice(RESTARTED, RESTARTED)).isFalse();
    assertThat(allowsTwice(createCaughtUp(1, 1), EMPTIED)).isFalse();
    assertThat(allowsTwice(createCaughtUp(9, 9), createCaughtUp(5, 5))).isFalse();
    // Under load, each peer has applied less than the other has by now.
    assertThat(rule.allowsReplacement(List.of(createCaughtUp(20, 15), createCaughtUp(18, 9))))
        .isTrue();
  }
}
