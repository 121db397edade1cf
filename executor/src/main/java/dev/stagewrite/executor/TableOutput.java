package dev.stagewrite.executor;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.exchange.block.KeyFilter;
import dev.stagewrite.parquet.encoder.EncodedFile;
import dev.stagewrite.parquet.encoder.FileOptions;
import dev.stagewrite.parquet.encoder.PageCopier;
import dev.stagewrite.parquet.encoder.ResultWriter;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.iceberg.MetadataColumns;
import org.jspecify.annotations.Nullable;

/** Writes an attempt's rows as data files. */
final class TableOutput implements BatchSink {
  private static final long MAXIMUM_WAITING_BYTES = 64_000_000;

  /** The buffers of a tiny file take several times its size. */
  private static final int MAXIMUM_WAITING_FILE_COUNT = 256;

  /** The heap that the uploads beside this process's running queries may retain, in KiB. */
  static final Semaphore BACKGROUND_KIBIBYTES =
      new Semaphore((int) (Runtime.getRuntime().maxMemory() / 8 / 1024));

  private static final int FILE_OVERHEAD_KIBIBYTES = 32;

  private final List<Supplier<Boolean>> backgroundUploads = new ArrayList<>();
  private final Job job;
  private final Attempt attempt;
  private final StagePlan stage;
  private final FileOptions options;
  private final Runnable checkCancellation;
  private final List<EncodedFile> waitingFiles = new ArrayList<>();
  private final AtomicLong sizeBytes = new AtomicLong();
  private long waitingBytes;
  private boolean isFinishingFiles;
  private @Nullable ResultWriter writer;
  private @Nullable PageCopier copier;

  TableOutput(
      Job job,
      Attempt attempt,
      StagePlan stage,
      long targetFileSizeBytes,
      Runnable checkCancellation) {
    this.job = job;
    this.attempt = attempt;
    this.stage = stage;
    this.options = FileOptions.of(job, targetFileSizeBytes);
    this.checkCancellation = checkCancellation;
  }

  @Override
  public void prepareSources(List<BatchSource> sources) {
    if (((TableSink) stage.sink()).arrangement() == TableSink.Arrangement.COPIED_FILES
        && sources.get(0) instanceof SplitScan scan) {
      copier = scan.skipCopyableColumns(options).orElse(null);
    }
  }

  @Override
  public boolean acceptsDirectRows(DirectRows rows) {
    return true;
  }

  @Override
  public void addRows(BatchQuery query, @Nullable KeyFilter keyFilter) {
    if (!waitingFiles.isEmpty()) {
      startUpload();
    }
    DirectRows directRows = query.getDirectRows();
    ChunkSource rows =
        directRows == null ? query.prepareQuery(stage.sql()) : directRows.openReader(query);
    if (writer == null) {
      writer =
          new ResultWriter(
              rows, hasRowLineage(rows) ? options.withRowLineage() : options, this::addFile);
      if (copier != null) {
        writer.setPageCopier(copier);
      }
    }
    DirectView view = query.getDirectView();
    if (view != null && view.isRenamedBy(query.resolveSql(stage.sql()), writer.getColumnNames())) {
      view.reader().accept(writer::writeChunk);
    } else {
      writer.writeRows(rows);
    }
    // The next pass has other partitions, or starts the sort order again.
    TableSink.Arrangement arrangement = ((TableSink) stage.sink()).arrangement();
    if (arrangement == TableSink.Arrangement.TABLE_PARTITIONS
        || (arrangement == TableSink.Arrangement.QUERY_KEYS && options.isSorted())) {
      finishFiles();
    }
  }

  private void finishFiles() {
    isFinishingFiles = true;
    requireNonNull(writer).finishFiles();
    isFinishingFiles = false;
  }

  @Override
  public void finishOutput(long inputRowCount) {
    finishFiles();
    closeWriter();
  }

  /** Only the rows that a correction or a compaction copies have a lineage. */
  private boolean hasRowLineage(ChunkSource rows) {
    JobPlan plan = job.getPlan();
    return plan.mode().isRewrite()
        && FileOptions.hasRowLineage(
            TableProperties.getFormatVersion(plan.definition().writerProperties()),
            options.spec().schema())
        && rows.getColumns().stream()
            .anyMatch(column -> column.name().equals(MetadataColumns.ROW_ID.name()));
  }

  private void closeWriter() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }

  /** Keeps a file for the stage phase, unless so much is waiting that the heap could run out. */
  private void addFile(EncodedFile file) {
    sizeBytes.addAndGet(file.payload().getSizeBytes());
    waitingBytes += file.payload().getSizeBytes();
    waitingFiles.add(file);
    if (waitingFiles.size() == MAXIMUM_WAITING_FILE_COUNT || waitingBytes > MAXIMUM_WAITING_BYTES) {
      startUpload();
    }
  }

  /** Uploads beside the query if the heap allows it, and otherwise pauses the query. */
  private void startUpload() {
    List<EncodedFile> files = List.copyOf(waitingFiles);
    int kibibytes = (int) (waitingBytes / 1024) + FILE_OVERHEAD_KIBIBYTES * files.size();
    boolean hasPermits = BACKGROUND_KIBIBYTES.tryAcquire(kibibytes);
    if (!hasPermits && isFinishingFiles && files.size() == 1) {
      // This may be the last file. A pause would count as computing, and make the worker seem slow.
      return;
    }
    clearWaitingFiles();
    if (!hasPermits) {
      // A store request is never interrupted, and must not keep a cancelled attempt in its slot.
      CancellableWait.awaitResult(
          CompletableFuture.runAsync(
              () -> putFiles(files), job.getTable().getEnvironment().parallelism().executor()),
          checkCancellation);
      return;
    }
    backgroundUploads.add(
        job.getTable()
            .getEnvironment()
            .parallelism()
            .startTask(
                () -> {
                  try {
                    putFiles(files);
                    return true;
                  } finally {
                    BACKGROUND_KIBIBYTES.release(kibibytes);
                  }
                }));
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes.get();
  }

  @Override
  public void uploadFiles() {
    putFiles(waitingFiles);
    clearWaitingFiles();
    for (Supplier<Boolean> upload : backgroundUploads) {
      requireNonNull(upload.get());
    }
  }

  private void putFiles(List<EncodedFile> files) {
    job.getTable()
        .getEnvironment()
        .parallelism()
        .forEach(
            files,
            file -> {
              checkCancellation.run();
              file.upload(attempt);
            });
  }

  @Override
  public Optional<Fragment> stageFragment() {
    return attempt.stageFragment();
  }

  @Override
  public void close() {
    closeWriter();
    clearWaitingFiles();
  }

  private void clearWaitingFiles() {
    waitingFiles.clear();
    waitingBytes = 0;
  }
}
