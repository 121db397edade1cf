package dev.stagewrite.planner;

import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.planner.source.InputSource;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A view that a {@link Subplan} reads. */
sealed interface Source {
  String viewName();

  ReadMode mode();

  Source withMode(ReadMode newMode);

  /** Returns the estimate of the rows that are read. */
  Estimate estimate();

  /** Returns the estimated stored size of what is read. */
  double estimateBytes();

  /**
   * Columns of an input.
   *
   * @param input the files that remain after pruning, with the filters
   * @param division the batches, if the scan is divided by a key
   */
  record InputScan(
      String viewName,
      ReadMode mode,
      InputSource source,
      PinnedInput input,
      Set<String> columns,
      Estimate estimate,
      @Nullable KeyDivision division)
      implements Source {
    @Override
    public Source withMode(ReadMode newMode) {
      return new InputScan(viewName, newMode, source, input, columns, estimate, null);
    }

    InputScan withColumns(Set<String> newColumns) {
      return new InputScan(viewName, mode, source, input, newColumns, estimate, division);
    }

    /** Returns a scan that may also skip the rows that fail one of {@code filters}. */
    InputScan addFilters(List<InputFilter> filters) {
      PinnedInput pruned =
          source.pinInput(Stream.concat(input.filters().stream(), filters.stream()).toList());
      return new InputScan(
          viewName,
          mode,
          source,
          pruned,
          columns,
          estimate.scaleRows(
              (double) pruned.sumSizeBytes() / (double) Math.max(1, input.sumSizeBytes())),
          division);
    }

    InputScan withDivision(KeyDivision newDivision) {
      return new InputScan(viewName, mode, source, input, columns, estimate, newDivision);
    }

    @Override
    public double estimateBytes() {
      return estimate.getStoredBytes(columns);
    }
  }

  /** The result of an earlier stage. */
  record StageResult(String viewName, ReadMode mode, PendingStage producer) implements Source {
    @Override
    public Source withMode(ReadMode newMode) {
      return new StageResult(viewName, newMode, producer);
    }

    @Override
    public Estimate estimate() {
      return producer.getSubplan().estimate();
    }

    @Override
    public double estimateBytes() {
      return producer.getSubplan().estimateOutputBytes();
    }
  }
}
