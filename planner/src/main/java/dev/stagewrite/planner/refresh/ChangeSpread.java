package dev.stagewrite.planner.refresh;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.parquet.predicate.ValueSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Measures how far the changed rows of an input are scattered over it. A few corrections all over
 * history are a small file, but let no scan skip anything.
 */
public final class ChangeSpread {
  /** One unlucky sample of the input then adds 1.6% to an estimate. */
  private static final int INPUT_SAMPLE_COUNT = 64;

  /** The footers of this many changed files take a few rounds of requests. */
  private static final int CHANGE_SAMPLE_COUNT = 256;

  /** The planner's one thread sorts this many values in about 0.1 s. */
  private static final long MAXIMUM_ROW_COUNT = 1_000_000;

  /** A smaller share is mostly sampling error, and would only disturb the choice of the key. */
  private static final double SMALL_FRACTION = 0.1;

  private final Environment environment;
  private final Engine engine;
  private final RowGroupSample inputSample;
  private final PinnedInput changedFiles;
  private final RowGroupSample changeSample;
  private final Map<String, Double> fractions = new HashMap<>();

  /** Reads nothing yet. */
  public ChangeSpread(
      Environment environment, Engine engine, PinnedInput input, FileChanges changes) {
    this.environment = environment;
    this.engine = engine;
    this.inputSample = new RowGroupSample(environment, input, INPUT_SAMPLE_COUNT);
    this.changedFiles =
        changes
            .added()
            .withFiles(
                Stream.of(changes.added(), changes.removed())
                    .flatMap(files -> files.files().stream())
                    .toList());
    this.changeSample = new RowGroupSample(environment, changedFiles, CHANGE_SAMPLE_COUNT);
  }

  /**
   * Returns the share of the input whose bounds of {@code column} hold a changed row's value, or 0
   * if that is small.
   */
  double measureFraction(Column column) {
    double fraction = fractions.computeIfAbsent(column.name(), unused -> measureColumn(column));
    return fraction > SMALL_FRACTION ? fraction : 0;
  }

  private double measureColumn(Column column) {
    List<ValueRange> bounds =
        inputSample.listParts(column).stream().map(RowGroupSample.Part::range).toList();
    List<RowGroupSample.Part> parts = new ArrayList<>(changeSample.listParts(column));
    double fraction = measureHits(bounds, parts.stream().map(RowGroupSample.Part::range).toList());
    if (fraction <= SMALL_FRACTION || changeSample.isPartitionColumn(column)) {
      return fraction;
    }
    // One very late row widens the bounds as much as many do, so the widest row groups are read.
    IdentityHashMap<RowGroupSample.Part, Double> widths = new IdentityHashMap<>();
    parts.forEach(part -> widths.put(part, measureHits(bounds, List.of(part.range()))));
    parts.sort(Comparator.comparing(widths::get, Comparator.reverseOrder()));
    List<InputFile> files = new ArrayList<>();
    for (long rowCount = 0; rowCount < MAXIMUM_ROW_COUNT && files.size() < parts.size(); ) {
      RowGroupSample.Part part = parts.get(files.size());
      files.add(part.file().withDeletes(null));
      rowCount += part.rowCount();
    }
    return measureHits(bounds, readRanges(files, column));
  }

  /** Returns the ranges by which the scans of a refresh would skip rows. */
  private List<ValueRange> readRanges(List<InputFile> files, Column column) {
    try (FetchedInput rows =
        new InputFetcher(environment, ScratchDirectory.getDefaultRoot())
            .fetchInput(changedFiles.withFiles(files), Set.of(column.name()))) {
      return engine.query(
          "SELECT CAST(_lower AS VARCHAR), CAST(_upper AS VARCHAR) FROM (%s) WHERE _lower IS NOT NULL"
              .formatted(
                  KeySet.formatRanges(
                      "(SELECT DISTINCT %s AS c0 FROM (%s))"
                          .formatted(Sql.quoteIdentifier(column.name()), rows.getSelectSql()),
                      column.type())),
          row ->
              ValueRange.ofConstant(column.type(), row.getString(1))
                  .mergeWith(ValueRange.ofConstant(column.type(), row.getString(2))));
    }
  }

  private static double measureHits(List<ValueRange> bounds, List<ValueRange> ranges) {
    ValueSet values = RowGroupSample.toValueSet(ranges);
    return bounds.stream().mapToInt(range -> values.mayOverlap(range) ? 1 : 0).average().orElse(0);
  }
}
