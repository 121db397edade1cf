package dev.stagewrite.systemtests.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Digests;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows from which the statements of a ledger take their input, in SQL and in Java. Account 0
 * has three rows in ten, and every other account has at most 16 consecutive rows.
 *
 * @param memoDigestCount the number of SHA-256 digests, of 64 characters each, in a row's memo
 */
record LedgerFeed(int rowCount, int memoDigestCount) {
  /** The distance between two ids, which leaves room for the rows that statements insert. */
  static final long ID_STEP = 1 << 14;

  /** The ids are divided into this many ranges, of which a statement changes one or all. */
  static final int RANGE_COUNT = 8;

  private static final long MAXIMUM_PARTITION_WIDTH = 999_999_999;

  record Row(long id, long account, long amount) {}

  /** Returns the query of {@link #streamRows}. */
  String toSql() {
    return """
        SELECT range * %d AS id, if(range %% 10 < 3, 0, 1 + range // 16) AS account, range * 7919 %% 1009 AS amount
        FROM range(%d)"""
        .formatted(ID_STEP, rowCount);
  }

  Stream<Row> streamRows() {
    return IntStream.range(0, rowCount)
        .mapToObj(
            index ->
                new Row(
                    index * ID_STEP, index % 10 < 3 ? 0 : 1 + index / 16, index * 7919L % 1009));
  }

  /** Returns the SQL of {@link #computeMemo}. */
  String formatMemo(String idExpression) {
    return IntStream.range(0, memoDigestCount)
        .mapToObj(index -> "sha256((" + idExpression + ") || '/" + index + "')")
        .collect(Collectors.joining(" || "));
  }

  String computeMemo(long id) {
    return IntStream.range(0, memoDigestCount)
        .mapToObj(index -> Digests.computeSha256((id + "/" + index).getBytes(UTF_8)))
        .collect(Collectors.joining());
  }

  /** Returns the partition field that divides the ids at about each {@code rangeCount} ranges. */
  String formatPartitionField(int rangeCount) {
    return "truncate(" + Math.min(MAXIMUM_PARTITION_WIDTH, rangeCount * getRangeWidth()) + ", id)";
  }

  long getRangeWidth() {
    return (rowCount / RANGE_COUNT + 1) * ID_STEP;
  }
}
