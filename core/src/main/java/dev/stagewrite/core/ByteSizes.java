package dev.stagewrite.core;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;

/** Formats sizes for messages. */
public final class ByteSizes {
  private static final List<String> UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB", "EB");

  private ByteSizes() {}

  /**
   * Returns a size in decimal units with at most three significant digits, such as {@code 1.25 GB}.
   */
  public static String formatSize(long sizeBytes) {
    BigDecimal rounded = new BigDecimal(sizeBytes, new MathContext(3));
    int unitIndex = (rounded.precision() - rounded.scale() - 1) / 3;
    return rounded.movePointLeft(3 * unitIndex).stripTrailingZeros().toPlainString()
        + " "
        + UNITS.get(unitIndex);
  }
}
