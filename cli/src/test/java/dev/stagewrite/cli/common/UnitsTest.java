package dev.stagewrite.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.StagewriteException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class UnitsTest {
  @Test
  void parsesDurationsAndSizes() {
    assertThat(Units.parseDuration("--timeout", "7d")).isEqualTo(Duration.ofDays(7));
    assertThat(Units.parseDuration("--timeout", "1.5s")).isEqualTo(Duration.ofMillis(1500));
    assertThat(Units.parseSize("--batch-size", "160MB")).isEqualTo(160_000_000);
    assertThat(Units.parseSize("--batch-size", "1 GiB")).isEqualTo(1 << 30);
    assertThat(Units.parseSize("--batch-size", "0")).isZero();
  }

  @Test
  void refusesAmbiguousNegativeAndHugeQuantities() {
    for (String text : List.of("7", "1M", "1MS", "-1d", "d", "", "99999999999999999999d")) {
      assertThatThrownBy(() -> Units.parseDuration("--timeout", text))
          .hasMessageContainingAll("--timeout", "expected a duration");
    }
  }

  @Test
  void parsesOrRefusesRandomText() {
    List<String> tokens =
        List.of("0", "1", "99999999999", ".", "-", " ", "e", "GiB", "tb", "d", "ms", "\n");
    Random random = new Random(1);
    for (int index = 0; index < 5000; index++) {
      String text =
          random
              .ints(random.nextInt(5), 0, tokens.size())
              .mapToObj(tokens::get)
              .collect(Collectors.joining());
      try {
        assertThat(
                index % 2 == 0
                    ? Units.parseSize("--batch-size", text)
                    : Units.parseDuration("--timeout", text).toMillis())
            .as(text)
            .isNotNegative();
      } catch (StagewriteException e) {
        assertThat(e).hasMessageContaining("'" + text + "'");
      }
    }
  }
}
