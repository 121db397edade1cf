package dev.stagewrite.input.fetch;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Detects damage to a file without a checksum, where a value contradicts the file's statistics. */
final class StatisticsVerifier {
  private static final int AGGREGATES_PER_LEAF = 4;

  /** Each verification has an engine outside the memory budget of the slots. */
  private static final Semaphore ENGINE_PERMITS = new Semaphore(8);

  private StatisticsVerifier() {}

  /** Verifies the values in the row groups that {@code file} selects. */
  static void verifyFile(InputFetcher fetcher, InputFile file, long expectedRowCount) {
    ParquetFooter footer =
        ParquetFooter.read(
            fetcher.getEnvironment().store(), file.location(), file.etag(), file.sizeBytes());
    long rowCount = footer.getMetadata().getNum_rows();
    if (rowCount != expectedRowCount) {
      throw createException(file, "it has rowCount=" + rowCount + "; expected " + expectedRowCount);
    }
    List<LeafStatistics> leaves;
    try {
      leaves = LeafStatistics.readAll(file, footer);
    } catch (IOException e) {
      throw ParquetFooter.createCorruptException(file.location(), e);
    }
    if (leaves.isEmpty()) {
      return;
    }
    // DuckDB would answer the aggregates from the statistics.
    footer
        .getMetadata()
        .getRow_groups()
        .forEach(
            group -> group.getColumns().forEach(chunk -> chunk.getMeta_data().unsetStatistics()));
    PinnedInput input =
        PinnedInput.ofParquet(
            PinnedInput.TABLE_NAME,
            leaves.stream().map(LeafStatistics::column).distinct().toList(),
            List.of(file.withDeletes(null)));
    try (FetchedInput fetched =
        fetcher.fetchInput(input, input.listColumnNames(), unused -> Optional.of(footer))) {
      ENGINE_PERMITS.acquireUninterruptibly();
      try {
        DeleteEnginePool.useEngine(
            fetcher.getScratchRoot(),
            engine ->
                findContradictedLeaf(engine, fetched, leaves)
                    .ifPresent(
                        leaf -> {
                          throw createException(
                              file,
                              "the values of column '"
                                  + leaf.column().name()
                                  + "' contradict its statistics");
                        }));
      } catch (StagewriteException e) {
        throw e.getCode() == ErrorCode.CORRUPT_DATA
            ? e
            : new StagewriteException(
                e.getCode(), "Cannot verify " + file.location() + ": " + e.getMessage(), e);
      } finally {
        ENGINE_PERMITS.release();
      }
    }
  }

  private static Optional<LeafStatistics> findContradictedLeaf(
      Engine engine, FetchedInput fetched, List<LeafStatistics> leaves) {
    String aggregates =
        leaves.stream()
            .map(
                leaf ->
                    "min(%1$s)::VARCHAR, max(%2$s)::VARCHAR, count(%1$s) < count(*), count(%1$s) > 0"
                        .formatted(leaf.minimumSql(), leaf.maximumSql()))
            .collect(Collectors.joining(", "));
    return engine
        .query(
            "SELECT " + aggregates + " FROM (" + fetched.getSelectSql() + ")",
            row -> {
              for (int index = 0; index < leaves.size(); index++) {
                LeafStatistics leaf = leaves.get(index);
                if (!isWithinRange(
                    readRange(row, 1 + index * AGGREGATES_PER_LEAF, leaf.type()), leaf.range())) {
                  return Optional.of(leaf);
                }
              }
              return Optional.<LeafStatistics>empty();
            })
        .get(0);
  }

  private static ValueRange readRange(ResultSet row, int columnIndex, SqlType type)
      throws SQLException {
    String maximum = row.getString(columnIndex + 1);
    // NaN is DuckDB's greatest number, and has invalidated both bounds of some writers.
    boolean hasNan = type.getKind() != Kind.VARCHAR && maximum != null && maximum.endsWith("nan");
    return new ValueRange(
        hasNan ? null : parseExtreme(type, row.getString(columnIndex), true),
        parseExtreme(type, maximum, false),
        row.getBoolean(columnIndex + 2),
        row.getBoolean(columnIndex + 3));
  }

  /**
   * Returns a minimum or maximum. An infinity, or a year outside 1 to 9999, becomes a finite value
   * that is less extreme, so that it cannot contradict true statistics.
   */
  private static @Nullable Object parseExtreme(
      SqlType type, @Nullable String text, boolean isMinimum) {
    Object value = ValueRange.ofConstant(type, text).lower();
    if (value != null
        || text == null
        || text.endsWith("nan")
        || isMinimum != (text.startsWith("-") || text.contains("(BC)"))) {
      return value;
    }
    return switch (type.getKind()) {
      case FLOAT, DOUBLE -> ValueRange.ofConstant(type, isMinimum ? "-3e38" : "3e38").lower();
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          ValueRange.ofConstant(SqlType.DATE, isMinimum ? "0001-01-02" : "9999-12-30").lower();
      default -> null;
    };
  }

  private static boolean isWithinRange(ValueRange actual, ValueRange expected) {
    return (expected.mayHaveNull() || !actual.mayHaveNull())
        && (expected.mayHaveValue() || !actual.mayHaveValue())
        && isOrdered(expected.lower(), actual.lower())
        && isOrdered(actual.upper(), expected.upper());
  }

  private static boolean isOrdered(@Nullable Object lower, @Nullable Object upper) {
    return lower == null || upper == null || ValueRange.compareBounds(lower, upper) <= 0;
  }

  private static StagewriteException createException(InputFile file, String problem) {
    return StagewriteException.of(
        ErrorCode.CORRUPT_DATA,
        "Data file %s is corrupt: %s. Restore it from a backup, or replace all of its rows",
        file.location(),
        problem);
  }
}
