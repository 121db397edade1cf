package dev.stagewrite.planner;

import dev.stagewrite.exchange.ExchangeWriter;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.sql.relation.ColumnPruner;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Operator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Lets two stages scan the same splits, so that a split's id and a row's number in it stand for the
 * row in the exchanges between them.
 */
record SplitPositions(PlanningContext context, ExchangePlanner exchanges, int slotCount) {
  /** The stored size of a row's split id and number in an exchange. */
  static final double POSITION_BYTES = 2;

  static final Expression SPLIT_ID =
      Expression.of("CAST(getvariable('" + BatchInput.SPLIT_ID_VARIABLE + "') AS INTEGER)");

  /** Each of this many parts of the hash range lies in one exchange partition, or rarely in two. */
  private static final int HASH_PART_BITS = 30;

  /** Returns whether a second scan of {@code input} has the same rows in the same order. */
  static boolean canScanTwice(Subplan input) {
    return Determinism.repeatsOrder(input.root())
        && input.sources().stream()
            .allMatch(
                source ->
                    source instanceof Source.InputScan scan
                        && scan.mode() == ReadMode.SPLIT
                        && scan.division() == null);
  }

  /** Returns one batch for each split, whose id is its index. */
  List<BatchDescription> listSplits(Subplan keys) {
    int roundCount =
        BatchSizer.chooseMinimumRoundCount(
            keys.estimateInputBytes(), keys.estimateOutputBytes(), 0, slotCount);
    List<BatchDescription> splits = new ArrayList<>();
    for (Source source : keys.sources()) {
      for (List<InputFile> files :
          context
              .divider()
              .splitForExchange(((Source.InputScan) source).input().files(), roundCount)) {
        splits.add(
            BatchDescription.of(source.viewName(), new BatchInput(files, null, splits.size())));
      }
    }
    return splits;
  }

  /**
   * Sends each row of {@code positions} to the split in its column {@code splitId}.
   *
   * @return a subplan with the scans of {@code input} over {@code splits}, whose root has the
   *     positions of the batch's split
   */
  Subplan returnPositions(
      Subplan positions, String splitId, Subplan input, List<BatchDescription> splits) {
    Subplan exchanged = exchanges.exchangeRows(positions, ReadMode.BY_SPLIT, List.of(splitId));
    Source.StageResult source = (Source.StageResult) exchanged.sources().get(0);
    // The ids are dense, so that a partition has as few splits as any other.
    source.producer().setKeyPeriod(splits.size());
    List<Source> sources =
        new ArrayList<>(assignBatches(input, addRanges(splits, source.viewName())).sources());
    sources.add(source);
    Expression isOwn = Expression.of("%s = " + SPLIT_ID.getSql(), Expression.ofColumn(splitId));
    return new Subplan(
        new Filter(exchanged.root(), List.of(isOwn)),
        sources,
        Map.of(),
        input.estimate(),
        List.of());
  }

  /** Gives each of {@code splits} the part of the exchange {@code viewName} that holds its id. */
  private List<BatchDescription> addRanges(List<BatchDescription> splits, String viewName) {
    ExchangeSink sink = new ExchangeSink(List.of(), List.of("id")).withKeyPeriod(splits.size());
    List<Integer> parts =
        context
            .engine()
            .query(
                "SELECT (%s >> %s)::INTEGER FROM (SELECT range::INTEGER AS id FROM range(%s)) ORDER BY id"
                    .formatted(
                        ExchangeWriter.formatHash(sink), Long.SIZE - HASH_PART_BITS, splits.size()),
                row -> row.getInt(1));
    return IntStream.range(0, splits.size())
        .mapToObj(
            id ->
                new BatchDescription(
                    splits.get(id).splits(),
                    Map.of(
                        viewName,
                        new ExchangeRange(
                            0, 0, parts.get(id), parts.get(id) + 1, 1 << HASH_PART_BITS, 0))))
        .toList();
  }

  static Subplan assignBatches(Subplan scans, List<BatchDescription> batches) {
    Map<String, String> keyColumns = new HashMap<>();
    scans.sources().forEach(source -> keyColumns.put(source.viewName(), "its files"));
    KeyDivision division = new KeyDivision(keyColumns, "fixed splits", batches);
    return scans.fixDivision(source -> ((Source.InputScan) source).withDivision(division));
  }

  /** Returns a subplan of only {@code columns}, whose scans fetch only what those need. */
  static Subplan pruneColumns(Subplan scans, Collection<String> columns) {
    Operator root = ColumnPruner.pruneColumns(scans.root(), columns);
    return scans
        .withRoot(root)
        .fixDivision(
            source ->
                source instanceof Source.InputScan scan
                    ? scan.withColumns(ColumnPruner.listScannedColumns(root, source.viewName()))
                    : source);
  }
}
