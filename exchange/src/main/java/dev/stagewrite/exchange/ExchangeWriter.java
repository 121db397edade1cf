package dev.stagewrite.exchange;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.MemoryBudget;
import dev.stagewrite.engine.ScratchSpace;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.exchange.block.BlockWriter;
import dev.stagewrite.exchange.block.KeyFilter;
import dev.stagewrite.exchange.block.RowType;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.RangePartitioning;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.StagePlan;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Turns the result of a stage's query into an exchange object. */
public final class ExchangeWriter implements SegmentSink {
  /** The smallest unit in which an exchange without keys can be divided among batches. */
  private static final long SEQUENCE_SEGMENT_BYTES = 1 << 20;

  /**
   * More would only lengthen the runs of wide rows or thousands of partitions, with little gain.
   */
  private static final long MAXIMUM_BUFFER_BYTES = 128L << 20;

  /** Strings that will cross a network or a disk are compressed if that saves 5%. */
  private static final double MINIMUM_COMPRESSION_RATIO = 1.05;

  /**
   * zstd takes several times as long as all copies of a string within one machine's memory, so
   * there it only limits the memory use (journal/exchange-format.md).
   */
  private static final double MINIMUM_IN_MEMORY_COMPRESSION_RATIO = 4;

  /**
   * The estimated size up to which an exchange stays in the page cache, even if it grows so much.
   */
  private static final long MAXIMUM_IN_MEMORY_BYTES = MemoryBudget.MACHINE_BYTES / 16;

  private final ExchangeSink sink;
  private final PartitionWindow window;
  private final double minimumCompressionRatio;
  private final boolean isOrdered;
  private final long bufferBytes;
  private final ExchangeSpool spool;
  private BlockWriter.KeyReader keyReader;
  private @Nullable BlockWriter blocks;

  /** Creates a writer that uses about {@code heapLimitBytes} of the heap, and files beyond that. */
  public ExchangeWriter(StagePlan stage, ScratchSpace scratchSpace, long heapLimitBytes) {
    this(
        stage,
        BatchDescription.EMPTY,
        scratchSpace,
        heapLimitBytes,
        /* isConfinedToMachine= */ false);
  }

  /**
   * Creates the writer of {@code batch}, which compresses less if no other machine will read its
   * object.
   */
  public ExchangeWriter(
      StagePlan stage,
      BatchDescription batch,
      ScratchSpace scratchSpace,
      long heapLimitBytes,
      boolean isConfinedToMachine) {
    sink = (ExchangeSink) stage.sink();
    window =
        stage
            .findMergedSource()
            .map(
                source ->
                    PartitionWindow.of(
                        requireNonNull(batch.ranges().get(source.viewName())),
                        sink.partitionCount()))
            .orElse(PartitionWindow.ofAll(sink.partitionCount()));
    keyReader = window.createHashReader();
    // One batch may read all of an exchange without keys, up to a limit on its stored size.
    minimumCompressionRatio =
        isConfinedToMachine
                && !sink.keyColumns().isEmpty()
                && stage.reproducibility() != Reproducibility.NONE
                && stage.estimatedOutputBytes() <= MAXIMUM_IN_MEMORY_BYTES
            ? MINIMUM_IN_MEMORY_COMPRESSION_RATIO
            : MINIMUM_COMPRESSION_RATIO;
    isOrdered = stage.reproducibility() != Reproducibility.SAME_ROWS;
    bufferBytes = Math.min(MAXIMUM_BUFFER_BYTES, heapLimitBytes / 3);
    spool = new ExchangeSpool(scratchSpace, bufferBytes);
  }

  /** Returns a query that gives the columns of {@code sql} the names and types of {@code sink}. */
  public static String formatConversion(ExchangeSink sink, String sql) {
    return formatConversion(sink, sql, Set.of());
  }

  /**
   * Returns that query, in which the ENUM columns at {@code enumIndexes} need not become strings.
   */
  public static String formatConversion(ExchangeSink sink, String sql, Set<Integer> enumIndexes) {
    StringJoiner columns = new StringJoiner(", ");
    for (int index = 0; index < sink.columns().size(); index++) {
      ExchangeColumn column = sink.columns().get(index);
      // A key needs its cast, because an ENUM and its label have different hashes.
      boolean keepsEnum =
          enumIndexes.contains(index)
              && column.equals(ExchangeColumn.of(new Column(column.name(), "VARCHAR")))
              && !sink.keyColumns().contains(column.name());
      String value = "#" + (index + 1);
      columns.add(
          (keepsEnum ? value : column.formatCast(value))
              + " AS "
              + Sql.quoteIdentifier(column.name()));
    }
    return "SELECT " + columns + " FROM (" + sql + "\n)";
  }

  /** Returns the query that {@link #writeRows} needs for the rows of {@code sql}. */
  public static String formatQuery(ExchangeSink sink, String sql) {
    return formatQuery(sink, sql, Set.of());
  }

  /**
   * Returns that query, in which the ENUM columns at {@code enumIndexes} need not become strings.
   */
  public static String formatQuery(ExchangeSink sink, String sql, Set<Integer> enumIndexes) {
    RangePartitioning ranges = sink.ranges();
    String rowsSql = formatConversion(sink, sql, enumIndexes);
    return sink.keyColumns().isEmpty()
        ? rowsSql
        : "SELECT *, "
            + (ranges == null ? formatHash(sink) : ranges.keySql())
            + " FROM ("
            + rowsSql
            + ")";
  }

  /**
   * DuckDB's hash tables use the low and high bits of the first hash, so partitions use a second.
   */
  public static String formatHash(ExchangeSink sink) {
    List<String> keys = sink.keyColumns().stream().map(Sql::quoteIdentifier).toList();
    String hash = "hash(hash(" + String.join(", ", keys) + "))";
    if (sink.keyPeriod() == 0) {
      return hash;
    }
    String position =
        "(coalesce((%s::BIGINT & %s) %% %s, 0)::UBIGINT * %s::UBIGINT)"
            .formatted(
                keys.get(0),
                Long.MAX_VALUE,
                sink.keyPeriod(),
                Long.toUnsignedString(sink.computeKeyStep()));
    return keys.size() == 1
        ? position
        : "CASE WHEN %s = 0 THEN %s ELSE %s END".formatted(keys.get(1), position, hash);
  }

  /** Returns a condition that is true for the rows whose key hash is in {@code range}. */
  public static String formatRangeCondition(ExchangeSink sink, ExchangeRange range) {
    return "(((%s >> 32) * %s) >> 32) BETWEEN %s AND %s"
        .formatted(formatHash(sink), range.partCount(), range.firstPart(), range.endPart() - 1);
  }

  @Override
  public void loadRanges(Engine engine) {
    RangePartitioning ranges = sink.ranges();
    if (ranges != null) {
      keyReader =
          new RangeRouter(engine.query(ranges.quantilesSql(), row -> row.getString(1)), window);
    }
  }

  @Override
  public void writeRows(ChunkSource query, RowType rowType, @Nullable KeyFilter keyFilter) {
    if (blocks == null) {
      blocks =
          new BlockWriter(rowType, window.countPartitions(), bufferBytes, isOrdered, spool::addRun);
      blocks.setMinimumCompressionRatio(minimumCompressionRatio);
    }
    blocks.setKeyReader(keyReader);
    blocks.writeRows(query, keyFilter);
  }

  @Override
  public long getSizeBytes() {
    return spool.getSizeBytes();
  }

  @Override
  public ExchangeFile finishFile(boolean isUnreduced) {
    try (BlockWriter finished = requireNonNull(blocks)) {
      blocks = null;
      boolean hasKeys = !sink.keyColumns().isEmpty();
      // Another attempt's output can replace a segment only if it puts the same rows there.
      List<Segment> segments =
          hasKeys || !isOrdered
              ? spool.describePartitions(window)
              : spool.describeSequence(SEQUENCE_SEGMENT_BYTES);
      return new ExchangeFile(
          spool.mergeRuns(window.countPartitions()),
          segments.stream().mapToLong(Segment::rowCount).sum(),
          ExchangeOutput.of(
              hasKeys ? sink.partitionCount() : segments.size(),
              finished.getDecodedBytes(),
              finished.getDigest(),
              isUnreduced,
              segments));
    }
  }

  @Override
  public void close() {
    if (blocks != null) {
      blocks.close();
      blocks = null;
    }
    spool.close();
  }
}
