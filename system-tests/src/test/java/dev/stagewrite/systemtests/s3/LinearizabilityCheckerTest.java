package dev.stagewrite.systemtests.s3;

import static dev.stagewrite.systemtests.s3.LinearizabilityChecker.findViolation;
import static dev.stagewrite.systemtests.s3.RegisterOperation.ABSENT;
import static dev.stagewrite.systemtests.s3.RegisterOperation.UNCHANGED;
import static dev.stagewrite.systemtests.s3.RegisterOperation.UNKNOWN_END;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The checker finds the anomalies that it exists for, and accepts legal concurrency. */
class LinearizabilityCheckerTest {
  private static RegisterOperation recordRead(int value, long start, long end) {
    return recordSwap(value, UNCHANGED, start, end);
  }

  private static RegisterOperation recordSwap(int expected, int value, long start, long end) {
    return new RegisterOperation(
        expected + " to " + value, state -> state == expected, value, start, end);
  }

  @Test
  void findsLostWriteAndTwoWinners() {
    assertThat(findViolation(List.of(recordSwap(ABSENT, 1, 0, 1), recordRead(ABSENT, 2, 3))))
        .isPresent();
    assertThat(findViolation(List.of(recordSwap(ABSENT, 1, 0, 3), recordSwap(ABSENT, 2, 1, 2))))
        .isPresent();
  }

  @Test
  void findsReadThatGoesBack() {
    assertThat(
            findViolation(
                List.of(
                    recordSwap(ABSENT, 1, 0, UNKNOWN_END),
                    recordRead(1, 1, 2),
                    recordRead(ABSENT, 3, 4))))
        .isPresent();
  }

  @Test
  void findsUnknownWriteThatAppliesTwice() {
    assertThat(
            findViolation(
                List.of(
                    recordSwap(ABSENT, 1, 0, UNKNOWN_END),
                    recordSwap(1, ABSENT, 1, 2),
                    recordRead(1, 3, 4))))
        .isPresent();
  }

  @Test
  void acceptsLateUnknownWriteAndOverlappingReads() {
    assertThat(
            findViolation(
                List.of(
                    recordSwap(ABSENT, 1, 0, UNKNOWN_END),
                    recordRead(ABSENT, 1, 2),
                    recordRead(1, 3, 4))))
        .isEmpty();
    assertThat(
            findViolation(
                List.of(
                    recordSwap(ABSENT, 1, 0, 9),
                    recordRead(1, 1, 3),
                    recordRead(ABSENT, 2, 4),
                    recordSwap(1, 2, 0, 8))))
        .isEmpty();
  }
}
