package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.plan.ExchangeColumn;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Representative values of one column in one batch, from partition values or footers.
 *
 * @param texts SQL literals of the values as text; seconds since the epoch for a temporal {@code
 *     range}. Those of a range ascend
 * @param range null if the values are those of the files' partitions
 */
record BatchValues(List<String> texts, @Nullable ValueRange range) {
  static final int POINT_COUNT = 64;
  private static final int MAXIMUM_FOOTER_COUNT = 4;

  /** Irregular steps, which no modulus in a query maps to one value. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  /** Returns empty if a file has no bounds for the column. */
  static Optional<BatchValues> readValues(
      Environment environment, PinnedInput input, List<InputFile> files, String column) {
    if (files.stream().allMatch(file -> file.partitionValues().containsKey(column))) {
      return Optional.of(
          new BatchValues(
              files.stream().map(file -> formatText(file.partitionValues().get(column))).toList(),
              null));
    }
    int count = Math.min(MAXIMUM_FOOTER_COUNT, files.size());
    ValueRange range =
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    KeyStatistics.readRange(
                        environment,
                        input,
                        files.get(index * (files.size() - 1) / Math.max(1, count - 1)),
                        column))
            .reduce(ValueRange::mergeWith)
            .orElseThrow();
    if (range.lower() instanceof BigDecimal lower && range.upper() instanceof BigDecimal upper) {
      return Optional.of(
          new BatchValues(
              IntStream.range(0, POINT_COUNT)
                  .mapToObj(
                      index ->
                          lower.add(
                              upper
                                  .subtract(lower)
                                  .multiply(
                                      BigDecimal.valueOf(
                                          index == 1 ? 1 : index * GOLDEN_RATIO % 1))))
                  .sorted()
                  .map(value -> formatText(value.toPlainString()))
                  .toList(),
              range));
    }
    if (range.lower() instanceof byte[] lower && range.upper() instanceof byte[] upper) {
      return Optional.of(
          new BatchValues(
              List.of(formatText(new String(lower, UTF_8)), formatText(new String(upper, UTF_8))),
              range));
    }
    return range.mayHaveValue()
        ? Optional.empty()
        : Optional.of(new BatchValues(List.of("NULL"), null));
  }

  private static String formatText(@Nullable String text) {
    return text == null ? "NULL" : Sql.quoteLiteral(text);
  }

  /** Returns whether the batch may hold strings between those of {@code texts}. */
  boolean hasUnlistedStrings() {
    return range != null
        && range.lower() instanceof byte[] lower
        && !Arrays.equals(lower, (byte[]) range.upper());
  }

  static boolean isTemporal(Column column) {
    String type = column.type().toString();
    return type.equals("DATE") || type.startsWith("TIMESTAMP");
  }

  /** Returns the SQL of the list of values, in the type of {@code column}. */
  String formatList(Column column) {
    String type = column.type().toString();
    String value = "item";
    if (range != null && isTemporal(column)) {
      value =
          type.contains("ZONE")
              ? "to_timestamp(item::DOUBLE)"
              : "make_timestamp((item::DOUBLE * 1e6)::BIGINT)";
    }
    return "list_transform([%s]::VARCHAR[], lambda item: cast_to_type(%s, %s))"
        .formatted(String.join(", ", texts), value, ExchangeColumn.of(column).typedNull());
  }
}
