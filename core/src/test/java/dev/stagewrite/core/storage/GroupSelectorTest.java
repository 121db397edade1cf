package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupSelectorTest {
  private static List<Optional<NodeLoad>> createLoads(long freeBytes, int... writeCounts) {
    return IntStream.of(writeCounts)
        .mapToObj(
            count ->
                Optional.ofNullable(
                    NodeLoad.parseHeader("v1 writes=" + count + " free=" + freeBytes, 0)))
        .toList();
  }

  @Test
  void prefersTheFirstOfEqualGroups() {
    assertThat(
            GroupSelector.selectCandidate(
                List.of(createLoads(80, 1, 0, 0), createLoads(100, 0, 0, 1))))
        .isZero();
  }

  @Test
  void avoidsTheBusiestNode() {
    assertThat(
            GroupSelector.selectCandidate(
                List.of(createLoads(100, 0, 0, 5), createLoads(100, 2, 2, 2))))
        .isOne();
  }

  @Test
  void avoidsANodeWithoutAnswer() {
    assertThat(
            GroupSelector.selectCandidate(
                List.of(createLoads(100, 0, 0, -1), createLoads(100, 9, 9, 9))))
        .isOne();
  }

  @Test
  void keepsTheFirstGroupIfNoNodeReportsItsLoad() {
    assertThat(
            GroupSelector.selectCandidate(
                List.of(createLoads(0, -1, -1, -1), createLoads(0, -1, -1, -1))))
        .isZero();
  }

  @Test
  void skipsAnIdleGroupWithLittleFreeSpace() {
    assertThat(
            GroupSelector.selectCandidate(
                List.of(createLoads(49, 0, 0, 0), createLoads(100, 9, 9, 9))))
        .isOne();
  }
}
