package dev.stagewrite.executor;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.exchange.ExchangeFile;
import dev.stagewrite.exchange.ExchangeOutput;
import dev.stagewrite.exchange.ExchangeWriter;
import dev.stagewrite.exchange.HashedChunks;
import dev.stagewrite.exchange.LocationHint;
import dev.stagewrite.exchange.SegmentSink;
import dev.stagewrite.exchange.block.KeyFilter;
import dev.stagewrite.exchange.block.RowType;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes an attempt's rows as one exchange object. */
final class ExchangeUpload implements BatchSink {
  /** Rows of this size go into the record, which saves a write and a read. */
  private static final long MAXIMUM_INLINE_BYTES = 8 << 10;

  /** Every consumer reads all rows that the records of a stage hold. */
  private static final long MAXIMUM_STAGE_INLINE_BYTES = 2 << 20;

  private final Job job;
  private final BatchTask task;
  private final Attempt attempt;
  private final ExchangeSink sink;
  private final SegmentSink writer;
  private final ReductionTracker reductions;
  private final boolean isUnreduced;
  private @Nullable ExchangeFile file;
  private @Nullable Location location;

  ExchangeUpload(Job job, BatchTask task, SegmentSink writer, ReductionTracker reductions) {
    this.job = job;
    this.task = task;
    this.attempt = task.startAttempt(job);
    this.sink = (ExchangeSink) task.getStage().sink();
    this.writer = writer;
    this.reductions = reductions;
    Fragment lostRecord = task.lostRecord();
    this.isUnreduced =
        lostRecord != null
            ? ExchangeOutput.of(lostRecord).isUnreduced()
            : reductions.shouldSkipReduction(task.stageIndex());
  }

  @Override
  public boolean acceptsDirectRows(DirectRows rows) {
    // A query's values would be cast to the sink's types.
    return !isUnreduced
        && HashedChunks.supportsSink(sink)
        && rows.listColumns().stream()
            .map(ExchangeColumn::of)
            .map(ExchangeColumn::typedNull)
            .toList()
            .equals(sink.columns().stream().map(ExchangeColumn::typedNull).toList());
  }

  @Override
  public boolean acceptsAggregatedScan() {
    return !isUnreduced;
  }

  @Override
  public void addRows(BatchQuery query, @Nullable KeyFilter keyFilter) {
    StagePlan stage = task.getStage();
    String sql = isUnreduced ? requireNonNull(stage.hints().unreducedSql()) : stage.sql();
    RowType rowType = query.getEngine().getRowType(sink);
    DirectRows directRows = query.getDirectRows();
    ChunkSource rows;
    if (HashedChunks.supportsSink(sink)) {
      rows =
          HashedChunks.addHashes(
              sink,
              directRows == null
                  ? query.prepareQuery(
                      ExchangeWriter.formatConversion(sink, sql, query.findEnumColumns(sql)))
                  : directRows.openReader(query));
    } else {
      rows = query.prepareQuery(ExchangeWriter.formatQuery(sink, sql, query.findEnumColumns(sql)));
    }
    writer.loadRanges(query.getEngine().getEngine());
    writer.writeRows(rows, rowType, keyFilter);
  }

  @Override
  public void finishOutput(long inputRowCount) {
    file = writer.finishFile(isUnreduced);
    if (task.getStage().kind() == StageKind.MERGE && file.rowCount() != inputRowCount) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Merge batch %d read %d rows, but wrote %d",
          task.batchIndex(),
          inputRowCount,
          file.rowCount());
    }
    if (task.getStage().hints().unreducedSql() != null && !isUnreduced) {
      reductions.addMeasurement(task.stageIndex(), inputRowCount, file.rowCount());
    } else if (isUnreduced) {
      reductions.addUnreducedOutput(task.stageIndex(), file.description());
    }
  }

  @Override
  public long getSizeBytes() {
    return writer.getSizeBytes();
  }

  @Override
  public void uploadFiles() {
    ExchangeFile current = requireNonNull(file);
    long inlineLimitBytes =
        Math.min(
            MAXIMUM_INLINE_BYTES,
            MAXIMUM_STAGE_INLINE_BYTES / job.getKnownBatchCount(task.stageIndex()).orElseThrow());
    if (current.payload().getSizeBytes() <= inlineLimitBytes && task.lostRecord() == null) {
      file =
          new ExchangeFile(
              current.payload(),
              current.rowCount(),
              current.description().withContent(current.payload()));
    } else if (current.rowCount() > 0) {
      location =
          writeFile(current.payload(), FileMetrics.ofRowCount(current.rowCount())).location();
    }
  }

  private StagedFile writeFile(Payload payload, FileMetrics metrics) {
    if (task.getStage().kind() == StageKind.MERGE && task.lostRecord() == null) {
      return attempt.writeMergedFile(payload, metrics);
    }
    return allowsSingleCopy()
        ? attempt.writeReproducibleFile(payload, metrics)
        : attempt.writeFile(payload, metrics);
  }

  /**
   * Only the first replacement of a lost worker's object has a single copy. Others are replicated,
   * which ends the recomputation under heavy preemption, and on workers that cannot reach each
   * other. While workers keep being lost, so is an object whose recomputation would need lost
   * objects itself (journal/steady-losses.md).
   */
  private boolean allowsSingleCopy() {
    if (task.readsSingleCopies() && job.getTable().getEnvironment().exchange().expectsLosses()) {
      return false;
    }
    Fragment lostRecord = task.lostRecord();
    return task.getStage().reproducibility() != Reproducibility.NONE
        && (lostRecord == null
            || (lostRecord.files().stream()
                    .map(StagedFile::location)
                    .anyMatch(job.getTable().getEnvironment().exchange()::isDeclaredLost)
                && !LocationHint.hasHint(job, task.batchIndex())));
  }

  @Override
  public Optional<Replacement> findReplacement() {
    Fragment lostRecord = task.lostRecord();
    return lostRecord == null || location == null
        ? Optional.empty()
        : new LocationHint(location, requireNonNull(file).description()).toReplacement(lostRecord);
  }

  @Override
  public Optional<Fragment> stageFragment() {
    ExchangeOutput description = requireNonNull(file).description();
    Fragment lostRecord = task.lostRecord();
    if (lostRecord == null) {
      return attempt.stageFragment(Json.MAPPER.valueToTree(description));
    }
    LocationHint.writeHint(job, lostRecord, location, description);
    return Optional.of(lostRecord);
  }

  @Override
  public void close() {
    writer.close();
  }
}
