package dev.stagewrite.query.fetch;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.InputFile;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.parquet.ParquetField;
import dev.stagewrite.query.parquet.ParquetFooter;
import dev.stagewrite.query.predicate.ValueRange;
import dev.stagewrite.query.type.SqlType;
import dev.stagewrite.query.type.SqlType.Kind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Detects damage to a file without a checksum, where a value contradicts the file's statistics. */
final class StatisticsVerifier {
  /** Floating-point types are omitted, because NaN has invalidated some writers' bounds. */
  private static final Set<Kind> VERIFIED_KINDS =
      Set.of(
          Kind.TINYINT,
          Kind.SMALLINT,
          Kind.INTEGER,
          Kind.BIGINT,
          Kind.DECIMAL,
          Kind.VARCHAR,
          Kind.DATE,
          Kind.TIMESTAMP,
          Kind.TIMESTAMPTZ);

  /** Each verification has an engine outside the memory budget of the slots. */
  private static final Semaphore ENGINE_PERMITS = new Semaphore(8);

  private StatisticsVerifier() {}

  /** Verifies the top-level columns in the row groups that {@code file} selects. */
  static void verifyFile(InputFetcher fetcher, InputFile file, long expectedRowCount) {
    ParquetFooter footer =
        ParquetFooter.read(
            fetcher.getEnvironment().store(), file.location(), file.etag(), file.sizeBytes());
    long rowCount = footer.getMetadata().getNum_rows();
    if (rowCount != expectedRowCount) {
      throw createException(file, "it has rowCount=" + rowCount + "; expected " + expectedRowCount);
    }
    Map<Column, ValueRange> ranges = readRanges(file, footer);
    // DuckDB would answer the aggregates from the statistics.
    footer
        .getMetadata()
        .getRow_groups()
        .forEach(
            group -> group.getColumns().forEach(chunk -> chunk.getMeta_data().unsetStatistics()));
    PinnedInput input =
        PinnedInput.ofParquet(
            PinnedInput.TABLE_NAME, List.copyOf(ranges.keySet()), List.of(file.withDeletes(null)));
    try (FetchedInput fetched =
        fetcher.fetchInput(input, input.listColumnNames(), unused -> Optional.of(footer))) {
      ENGINE_PERMITS.acquireUninterruptibly();
      try (Engine engine = new Engine(fetcher.getScratchRoot(), 1)) {
        ranges.forEach(
            (column, expected) -> {
              if (!isWithinRange(computeRange(engine, fetched, column), expected)) {
                throw createException(
                    file, "the values of column '" + column.name() + "' contradict its statistics");
              }
            });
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

  private static Map<Column, ValueRange> readRanges(InputFile file, ParquetFooter footer) {
    Map<Column, ValueRange> ranges = new LinkedHashMap<>();
    List<RowGroup> groups = footer.getMetadata().getRow_groups();
    for (ParquetField field : footer.getFields()) {
      Column column = new Column(field.getName(), field.node().getType(SqlType.TIMESTAMP));
      if (!VERIFIED_KINDS.contains(column.type().getKind())
          || field.node().containsInt96()
          || field.node().findProblem().isPresent()) {
        continue;
      }
      for (int index = 0; index < groups.size(); index++) {
        RowGroup group = groups.get(index);
        if (group.getNum_rows() > 0
            && file.selectsRowGroup(index, ParquetFooter.getOffset(group))) {
          ranges.merge(column, ValueRange.of(field, group), ValueRange::mergeWith);
        }
      }
    }
    return ranges;
  }

  private static ValueRange computeRange(Engine engine, FetchedInput fetched, Column column) {
    return engine
        .query(
            "SELECT min(%1$s)::VARCHAR, max(%1$s)::VARCHAR, count(%1$s) < count(*), count(%1$s) > 0 FROM (%2$s)"
                .formatted(Sql.quoteIdentifier(column.name()), fetched.getSelectSql()),
            row ->
                new ValueRange(
                    ValueRange.ofConstant(column.type(), row.getString(1)).lower(),
                    ValueRange.ofConstant(column.type(), row.getString(2)).upper(),
                    row.getBoolean(3),
                    row.getBoolean(4)))
        .get(0);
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
