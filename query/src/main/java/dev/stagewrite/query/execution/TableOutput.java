package dev.stagewrite.query.execution;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.encoder.EncodedFile;
import dev.stagewrite.query.encoder.FileOptions;
import dev.stagewrite.query.exchange.block.KeyFilter;
import dev.stagewrite.query.output.ResultWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes an attempt's rows as data files. */
final class TableOutput implements BatchSink {
  private static final long MAXIMUM_WAITING_BYTES = 64_000_000;

  /** The buffers of a tiny file take several times its size. */
  private static final int MAXIMUM_WAITING_FILE_COUNT = 256;

  /** The heap that the uploads beside this process's running queries may retain, in KiB. */
  private static final Semaphore BACKGROUND_KIBIBYTES =
      new Semaphore((int) (Runtime.getRuntime().maxMemory() / 8 / 1024));

  private static final int FILE_OVERHEAD_KIBIBYTES = 32;

  private final List<Supplier<Boolean>> backgroundUploads = new ArrayList<>();
  private final Job job;
  private final Attempt attempt;
  private final String sql;
  private final long targetFileSizeBytes;
  private final Runnable checkCancellation;
  private final List<EncodedFile> waitingFiles = new ArrayList<>();
  private final AtomicLong sizeBytes = new AtomicLong();
  private long waitingBytes;

  TableOutput(
      Job job, Attempt attempt, String sql, long targetFileSizeBytes, Runnable checkCancellation) {
    this.job = job;
    this.attempt = attempt;
    this.sql = sql;
    this.targetFileSizeBytes = targetFileSizeBytes;
    this.checkCancellation = checkCancellation;
  }

  @Override
  public void addRows(BatchQuery query, @Nullable KeyFilter keyFilter) {
    ResultWriter.encodeResult(
        query.prepareQuery(sql), FileOptions.of(job, targetFileSizeBytes), this::addFile);
  }

  /** Keeps a file for the stage phase, unless so much is waiting that the heap could run out. */
  private void addFile(EncodedFile file) {
    sizeBytes.addAndGet(file.payload().getSizeBytes());
    waitingBytes += file.payload().getSizeBytes();
    waitingFiles.add(file);
    if (waitingFiles.size() == MAXIMUM_WAITING_FILE_COUNT || waitingBytes > MAXIMUM_WAITING_BYTES) {
      startUpload(
          List.copyOf(waitingFiles),
          (int) (waitingBytes / 1024) + FILE_OVERHEAD_KIBIBYTES * waitingFiles.size());
      close();
    }
  }

  /** Uploads beside the query if the heap allows it, and otherwise pauses the query. */
  private void startUpload(List<EncodedFile> files, int kibibytes) {
    if (!BACKGROUND_KIBIBYTES.tryAcquire(kibibytes)) {
      putFiles(files);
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
    close();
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
    waitingFiles.clear();
    waitingBytes = 0;
  }
}
