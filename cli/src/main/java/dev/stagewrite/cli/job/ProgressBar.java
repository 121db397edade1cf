package dev.stagewrite.cli.job;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.StageProgress;
import dev.stagewrite.core.ByteSizes;
import java.io.PrintStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows a job's progress: one line that is redrawn on a terminal, and otherwise a plain line every
 * few seconds. Not thread-safe.
 */
public final class ProgressBar implements Consumer<JobProgress>, AutoCloseable {
  private static final int BAR_WIDTH = 12;
  private static final long LINE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Covers several rounds of batches, and the pause between two stages. */
  private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Returns to the first column and erases the line. */
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintStream stream;
  private final boolean isTerminal;
  private final LongSupplier nanoClock;
  private final Set<String> printedWarnings = new HashSet<>();
  private final Deque<Sample> samples = new ArrayDeque<>();

  /**
   * The ETA uses the mean rate since this sample. The recent rate falls to almost 0 in the tail of
   * each stage, and says nothing about the later ones (journal/profiles.md).
   */
  private @Nullable Sample baseline;

  private JobProgress.@Nullable Phase printedPhase;
  private long printedAtNanos;

  private record Sample(long timeNanos, long stagedBytes, long expectedBytes) {
    double computeBytesPerSecond(Sample earlier) {
      return (double) (stagedBytes - earlier.stagedBytes)
          / ((double) Math.max(1, timeNanos - earlier.timeNanos) / 1e9);
    }
  }

  /** Creates a bar on {@code stream}, which takes control sequences if {@code isTerminal}. */
  public ProgressBar(PrintStream stream, boolean isTerminal, LongSupplier nanoClock) {
    this.stream = stream;
    this.isTerminal = isTerminal;
    this.nanoClock = nanoClock;
  }

  /** Returns a bar on standard error. */
  @SuppressWarnings("SystemConsoleNull") // Java 17 has no Console.isTerminal.
  public static ProgressBar onStandardError() {
    return new ProgressBar(
        System.err,
        System.console() != null && !"dumb".equals(System.getenv("TERM")),
        System::nanoTime);
  }

  @Override
  public void accept(JobProgress progress) {
    for (String warning : progress.warnings()) {
      if (printedWarnings.add(warning)) {
        stream.println((isTerminal ? "\r\033[K" : "") + "warning: " + warning);
      }
    }
    long nowNanos = nanoClock.getAsLong();
    if (progress.batchCount() > 0) {
      samples.add(
          new Sample(
              nowNanos,
              progress.stages().stream().mapToLong(StageProgress::stagedInputBytes).sum(),
              progress.stages().stream().mapToLong(StageProgress::expectedInputBytes).sum()));
      while (samples.size() > 2 && nowNanos - samples.getFirst().timeNanos() > RATE_WINDOW_NANOS) {
        samples.remove();
      }
      // A wait for the first batch counts for at most one window, and a restart discards progress.
      if (baseline == null || samples.getLast().stagedBytes() == baseline.stagedBytes()) {
        baseline = samples.getFirst();
      } else if (samples.getLast().stagedBytes() < baseline.stagedBytes()) {
        baseline = samples.getLast();
      }
    }
    if (isTerminal) {
      Sample last = samples.peekLast();
      int filledWidth =
          (int)
              (last != null && last.expectedBytes() > 0
                  ? BAR_WIDTH * last.stagedBytes() / last.expectedBytes()
                  : (long) BAR_WIDTH
                      * progress.stagedBatchCount()
                      / Math.max(1, progress.batchCount()));
      // Line wrapping is off while the bar is written, because a wrapped line cannot be erased.
      stream.print(
          ERASE_LINE
              + "\033[?7l["
              + "#".repeat(filledWidth)
              + "-".repeat(BAR_WIDTH - filledWidth)
              + "] "
              + formatProgress(progress)
              + "\033[?7h");
      stream.flush();
    } else if (progress.phase() != printedPhase
        || nowNanos - printedAtNanos >= LINE_INTERVAL_NANOS) {
      stream.println(formatProgress(progress));
      printedAtNanos = nowNanos;
    }
    printedPhase = progress.phase();
  }

  /** Ends the line of a terminal. */
  @Override
  public void close() {
    if (isTerminal && printedPhase != null) {
      stream.println();
    }
  }

  private String formatProgress(JobProgress progress) {
    StringJoiner line =
        new StringJoiner(", ", progress.phase().name().toLowerCase(Locale.ROOT) + ": ", "");
    if (progress.batchCount() == 0) {
      return line.add("job " + progress.key().jobId()).toString();
    }
    if (progress.stages().size() > 1) {
      line.add(
          progress.stages().stream()
                  .filter(stage -> stage.status() == StageProgress.Status.FINISHED)
                  .count()
              + "/"
              + progress.stages().size()
              + " stages");
    }
    line.add(progress.stagedBatchCount() + "/" + progress.batchCount() + " batches");
    Sample last = samples.getLast();
    if (last.expectedBytes() > 0) {
      line.add(
          ByteSizes.formatSize(last.stagedBytes())
              + " of "
              + ByteSizes.formatSize(last.expectedBytes())
              + " read");
    }
    line.add(progress.rowCount() + " rows");
    double bytesPerSecond = last.computeBytesPerSecond(samples.getFirst());
    if (bytesPerSecond > 0) {
      line.add(String.format(Locale.ROOT, "%.1f MB/s", bytesPerSecond / 1e6));
    }
    line.add(progress.replayCount() + " replays");
    double meanBytesPerSecond = last.computeBytesPerSecond(requireNonNull(baseline));
    if (meanBytesPerSecond > 0 && progress.phase() == JobProgress.Phase.RUNNING) {
      long remainingSeconds =
          (long)
              Math.ceil((double) (last.expectedBytes() - last.stagedBytes()) / meanBytesPerSecond);
      line.add(
          String.format(Locale.ROOT, "ETA %d:%02d", remainingSeconds / 60, remainingSeconds % 60));
    }
    return line.toString();
  }
}
