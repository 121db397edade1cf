package dev.stagewrite.executor;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.exchange.ExchangeWriter;
import dev.stagewrite.exchange.block.BlockFile;
import dev.stagewrite.exchange.block.BlockScanFunction;
import dev.stagewrite.exchange.block.JoinedRows;
import dev.stagewrite.exchange.block.RowType;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.HeapJoin;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.StagePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Stands for the two sources of a {@link HeapJoin}, which DuckDB joins in a pass that is large. */
final class HeapJoinSource extends HeapSource {
  private static final String PROBE_KEY = "probe_key";
  private static final String BUILD_KEY = "build_key";

  private final HeapJoin join;
  private final Input probe;
  private final Input build;
  private final long heapBytes;
  private @Nullable JoinedRows rows;

  private record Input(HeapJoin.Side side, ExchangeScan scan) {
    int findColumn(String name) {
      return scan.sink().findColumnIndex(name);
    }

    JoinedRows.Side createSide(BatchEngine engine) {
      return new JoinedRows.Side(
          engine.getRowType(scan.sink()),
          findColumn(side.keyColumn()),
          side.keepsMatched(),
          side.keepsUnmatched());
    }
  }

  private HeapJoinSource(HeapJoin join, Input left, Input right, long heapBytes) {
    this.heapBytes = heapBytes;
    this.join = join;
    boolean isProbeLeft = left.scan().countRows() >= right.scan().countRows();
    probe = isProbeLeft ? left : right;
    build = isProbeLeft ? right : left;
  }

  /** Returns the source that has replaced two of {@code sources}, if the stage has such a join. */
  static @Nullable HeapSource createReplacement(
      StagePlan stage, List<BatchSource> sources, long heapBytes) {
    HeapJoin join = stage.hints().heapJoin();
    if (join == null || !join.appliesTo(stage)) {
      return null;
    }
    Input left = findInput(join.left(), sources).orElse(null);
    Input right = findInput(join.right(), sources).orElse(null);
    if (left == null || right == null) {
      return null;
    }
    HeapJoinSource source = new HeapJoinSource(join, left, right, heapBytes);
    sources.removeAll(List.of(left.scan(), right.scan()));
    sources.add(source);
    return source;
  }

  private static Optional<Input> findInput(HeapJoin.Side side, List<BatchSource> sources) {
    return HeapSource.findExchange(sources, side.viewName())
        .filter(scan -> scan.source().mode() == ReadMode.PARTITIONED)
        .map(scan -> new Input(side, scan));
  }

  @Override
  public void runWithView(BatchQuery query, Runnable statements) {
    BatchEngine engine = query.getEngine();
    if (rows == null) {
      rows =
          new JoinedRows(
              probe.createSide(engine), build.createSide(engine), join.isClustered(), heapBytes);
    }
    BlockScanFunction function = query.reserveExchangeFunction();
    PassRows probeRows = PassRows.of(probe.scan(), query, function);
    PassRows buildRows = PassRows.of(build.scan(), query, function);
    // A build row of another range matches no probe row of this one.
    boolean hasOtherRows =
        probeRows.hasOtherRows() || (buildRows.hasOtherRows() && build.side().keepsUnmatched());
    List<JoinedRows.Column> columns = new ArrayList<>();
    List<ExchangeColumn> types = new ArrayList<>();
    for (String name : join.columns()) {
      Input input = probe.side().sourceColumns().containsKey(name) ? probe : build;
      addColumn(input, input.side().sourceColumns().getOrDefault(name, ""), name, columns, types);
    }
    if (hasOtherRows) {
      addColumn(probe, probe.side().keyColumn(), PROBE_KEY, columns, types);
      addColumn(build, build.side().keyColumn(), BUILD_KEY, columns, types);
    }
    BlockFile probeFile = probeRows.blocks();
    if (!rows.loadRows(probeFile, buildRows.blocks(), columns)) {
      query.runWithViews(List.of(probe.scan(), build.scan()), statements);
      return;
    }
    markUsed();
    RowType rowType = engine.getRowType(new ExchangeSink(types, List.of()));
    query.addView(
        join.viewName(), hasOtherRows ? formatFilter(query, function) : function.formatSelect());
    query.addSignature(rowType);
    query.setReplacements(join);
    if (!hasOtherRows) {
      query.setDirectView(new DirectView(join.viewName(), join.columns(), function::readChunks));
    }
    function.runWithHeapRows(rowType, probeFile, rows, statements);
  }

  @SuppressWarnings("ReferenceEquality")
  private void addColumn(
      Input input,
      String sourceName,
      String name,
      List<JoinedRows.Column> columns,
      List<ExchangeColumn> types) {
    int index = input.findColumn(sourceName);
    columns.add(new JoinedRows.Column(input == probe, index));
    types.add(new ExchangeColumn(name, input.scan().sink().columns().get(index).typedNull()));
  }

  /** Each side has all rows of the pass's range, so the joined rows of that range are complete. */
  private String formatFilter(BatchQuery query, BlockScanFunction function) {
    return "SELECT %s FROM (SELECT * REPLACE (coalesce(%s, %s) AS %2$s) %s) WHERE %s"
        .formatted(
            join.columns().stream().map(Sql::quoteIdentifier).collect(Collectors.joining(", ")),
            PROBE_KEY,
            BUILD_KEY,
            function.formatSelect(),
            ExchangeWriter.formatRangeCondition(
                new ExchangeSink(List.of(), List.of(PROBE_KEY))
                    .withKeyPeriod(probe.scan().sink().keyPeriod()),
                query.getPass().selectRange(probe.scan().range())));
  }

  @Override
  public long countRows() {
    return probe.scan().countRows() + build.scan().countRows();
  }

  @Override
  public void close() {
    if (rows != null) {
      rows.close();
    }
  }
}
