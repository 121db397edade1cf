package dev.stagewrite.query.exchange;

import dev.stagewrite.core.Json;
import dev.stagewrite.query.engine.ScratchSpace;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.exchange.block.BlockWriter;
import dev.stagewrite.query.exchange.block.RowType;
import dev.stagewrite.query.output.ResultStream;
import dev.stagewrite.query.plan.ExchangeColumn;
import dev.stagewrite.query.plan.ExchangeRange;
import dev.stagewrite.query.plan.ExchangeSink;
import dev.stagewrite.query.plan.Reproducibility;
import dev.stagewrite.query.plan.StagePlan;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Turns the result of a stage's query into an exchange object. */
public final class ExchangeWriter {
  /** The smallest unit in which an exchange without keys can be divided among batches. */
  private static final long SEQUENCE_SEGMENT_BYTES = 1 << 20;

  private ExchangeWriter() {}

  /** Returns a query that gives the columns of {@code sql} the names and types of {@code sink}. */
  public static String formatConversion(ExchangeSink sink, String sql) {
    StringJoiner columns = new StringJoiner(", ");
    int position = 1;
    for (ExchangeColumn column : sink.columns()) {
      columns.add(
          "cast_to_type(#"
              + position++
              + ", "
              + column.typedNull()
              + ") AS "
              + Sql.quoteIdentifier(column.name()));
    }
    return "SELECT " + columns + " FROM (" + sql + "\n)";
  }

  /** Returns the query that {@link #writeRows} needs for the rows of {@code sql}. */
  public static String formatQuery(ExchangeSink sink, String sql) {
    String rowsSql = formatConversion(sink, sql);
    return sink.partitionCount() == 1
        ? rowsSql
        : "SELECT *, " + formatHash(sink) + " FROM (" + rowsSql + ")";
  }

  /**
   * DuckDB's hash tables use the low and high bits of the first hash, so partitions use a second.
   */
  static String formatHash(ExchangeSink sink) {
    return sink.keyColumns().stream()
        .map(Sql::quoteIdentifier)
        .collect(Collectors.joining(", ", "hash(hash(", "))"));
  }

  /** Returns a condition that is true for the rows whose key hash is in {@code range}. */
  public static String formatRangeCondition(ExchangeSink sink, ExchangeRange range) {
    return "(((%s >> 32) * %s) >> 32) BETWEEN %s AND %s"
        .formatted(formatHash(sink), range.partCount(), range.firstPart(), range.endPart() - 1);
  }

  /** Runs {@code query} and encodes its rows, in about {@code heapLimitBytes} of the heap. */
  public static ExchangeFile writeRows(
      ResultStream query,
      RowType rowType,
      StagePlan stage,
      ScratchSpace scratchSpace,
      long heapLimitBytes) {
    ExchangeSink sink = (ExchangeSink) stage.sink();
    boolean isOrdered = stage.reproducibility() != Reproducibility.SAME_ROWS;
    boolean hasKeys = !sink.keyColumns().isEmpty();
    ExchangeSpool spool = new ExchangeSpool(scratchSpace, heapLimitBytes / 3);
    try (BlockWriter writer =
        new BlockWriter(
            rowType, sink.partitionCount(), heapLimitBytes / 3, isOrdered, spool::addRun)) {
      writer.writeRows(query);
      // Another attempt's output can replace a segment only if it puts the same rows there.
      List<Segment> segments =
          hasKeys || !isOrdered
              ? spool.describePartitions(sink.partitionCount())
              : spool.describeSequence(SEQUENCE_SEGMENT_BYTES);
      ExchangeOutput output =
          ExchangeOutput.of(
              hasKeys ? sink.partitionCount() : segments.size(),
              writer.getDecodedBytes(),
              writer.getDigest(),
              segments);
      return new ExchangeFile(
          spool.mergeRuns(sink.partitionCount()),
          segments.stream().mapToLong(Segment::rowCount).sum(),
          Json.MAPPER.valueToTree(output),
          spool::close);
    } catch (RuntimeException | Error e) {
      spool.close();
      throw e;
    }
  }
}
