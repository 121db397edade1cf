package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObjectAgeTest {
  /** The object may have been written at 00.999, and the response at the start of its second. */
  @ParameterizedTest
  @CsvSource({"00, 0", "01, 0", "05, 4"})
  void isNeverAboveTheTrueAge(String responseSecond, int expectedSeconds) {
    Duration age =
        S3ObjectStore.computeAge(
            name ->
                "Sat, 09 Jan 2027 10:00:%s GMT"
                    .formatted(name.equals("Date") ? responseSecond : "00"));

    assertThat(age).hasSeconds(expectedSeconds);
  }
}
