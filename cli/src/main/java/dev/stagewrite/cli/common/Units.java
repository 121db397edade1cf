package dev.stagewrite.cli.common;

import dev.stagewrite.core.StagewriteException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses durations such as {@code 30s} and sizes such as {@code 160MB}. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?) ?([A-Za-z]*)");
  private static final Map<String, Long> MILLISECONDS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES =
      Map.of(
          "",
          1L,
          "b",
          1L,
          "kb",
          1000L,
          "mb",
          1_000_000L,
          "gb",
          1_000_000_000L,
          "tb",
          1_000_000_000_000L,
          "kib",
          1L << 10,
          "mib",
          1L << 20,
          "gib",
          1L << 30);

  private Units() {}

  /** Parses a duration in ms, s, m, h or d. The unit is lower case, because M can mean months. */
  public static Duration parseDuration(String optionName, String text) {
    return Duration.ofMillis(
        parseQuantity(
            optionName, text, MILLISECONDS::get, "a duration such as 500ms, 30s, 5m, 2h or 7d"));
  }

  /** Parses a size to bytes. */
  public static long parseSize(String optionName, String text) {
    return parseQuantity(
        optionName,
        text,
        unit -> BYTES.get(unit.toLowerCase(Locale.ROOT)),
        "a size such as 4096, 160MB or 1GiB");
  }

  private static long parseQuantity(
      String optionName,
      String text,
      Function<String, @Nullable Long> getFactor,
      String expectedForm) {
    if (text.equals("0")) {
      return 0;
    }
    Matcher matcher = QUANTITY.matcher(text.strip());
    Long factor = matcher.matches() ? getFactor.apply(matcher.group(2)) : null;
    BigInteger value =
        factor == null
            ? null
            : new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(factor)).toBigInteger();
    if (value == null || value.bitLength() > 56) {
      throw StagewriteException.ofInvalidInput(
          "%s '%s' is invalid: expected %s", optionName, text, expectedForm);
    }
    return value.longValue();
  }
}
