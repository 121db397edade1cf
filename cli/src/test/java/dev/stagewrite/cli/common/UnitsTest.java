package dev.stagewrite.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnitsTest {
  @Test
  void parsesDurationsAndSizes() {
    assertThat(Units.parseDuration("7d")).isEqualTo(Duration.ofDays(7));
    assertThat(Units.parseDuration("1.5s")).isEqualTo(Duration.ofMillis(1500));
    assertThat(Units.parseSize("160MB")).isEqualTo(160_000_000);
    assertThat(Units.parseSize("1 GiB")).isEqualTo(1 << 30);
    assertThat(Units.parseSize("0")).isZero();
  }

  @Test
  void refusesAmbiguousNegativeAndHugeQuantities() {
    for (String text : List.of("7", "-1d", "d", "", "99999999999999999999d")) {
      assertThatThrownBy(() -> Units.parseDuration(text))
          .hasMessageContaining("expected a duration");
    }
  }
}
