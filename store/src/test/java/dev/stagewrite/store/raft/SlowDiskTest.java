package dev.stagewrite.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowDiskTest {
  /** One entry is appended at each poll, and becomes durable after the given numbers of polls. */
  @ParameterizedTest
  @CsvSource({"2, 0, true", "20, 1, true", "200, 10, true", "20, 10, false", "10, 20, false"})
  void leaderIsSlowOnlyIfMuchSlowerThanFollowers(
      int leaderPolls, int followerPolls, boolean expected) {
    SyncComparison comparison = new SyncComparison();
    int slowCount = 0;
    for (int index = 1000; index < 2000; index++) {
      if (comparison.isLeaderSlow(
          new SyncComparison.Progress(index, index - leaderPolls, index - followerPolls))) {
        slowCount++;
      }
    }
    assertThat(slowCount > 500).as("%d slow polls of 1000", slowCount).isEqualTo(expected);
  }

  @Test
  void rejectedCandidateWaitsForThirdMembersSync() {
    assertThat(RaftTransport.computeRejectedTimeoutMillis(0)).isEqualTo(300);
    assertThat(RaftTransport.computeRejectedTimeoutMillis(500)).isGreaterThan(2 * 500);
    assertThat(RaftTransport.computeRejectedTimeoutMillis(60_000))
        .isLessThan(RaftConfiguration.MINIMUM_ELECTION_TIMEOUT_MILLIS);
  }
}
