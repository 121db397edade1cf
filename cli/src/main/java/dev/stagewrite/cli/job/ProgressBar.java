package dev.stagewrite.cli.job;

import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.StageProgress;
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
  private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Returns to the first column and erases the line. */
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintStream stream;
  private final boolean isTerminal;
  private final LongSupplier nanoClock;
  private final Set<String> printedWarnings = new HashSet<>();
  private final Deque<Sample> samples = new ArrayDeque<>();
  private JobProgress.@Nullable Phase printedPhase;
  private long printedAtNanos;

  private record Sample(long timeNanos, int stagedBatchCount, long sizeBytes) {}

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
      samples.add(new Sample(nowNanos, progress.stagedBatchCount(), progress.sizeBytes()));
      while (samples.size() > 2 && nowNanos - samples.getFirst().timeNanos() > RATE_WINDOW_NANOS) {
        samples.remove();
      }
    }
    if (isTerminal) {
      int filledWidth =
          (int)
              ((long) BAR_WIDTH * progress.stagedBatchCount() / Math.max(1, progress.batchCount()));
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
    line.add(progress.stagedBatchCount() + "/" + progress.batchCount() + " batches")
        .add(progress.rowCount() + " rows");
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    double seconds = (last.timeNanos() - first.timeNanos()) / 1e9;
    int stagedCount = last.stagedBatchCount() - first.stagedBatchCount();
    boolean hasRate = seconds > 0 && stagedCount > 0;
    if (hasRate) {
      line.add(
          String.format(
              Locale.ROOT, "%.1f MB/s", (last.sizeBytes() - first.sizeBytes()) / 1e6 / seconds));
    }
    line.add(progress.replayCount() + " replays");
    if (hasRate
        && progress.phase() == JobProgress.Phase.RUNNING
        && progress.stages().stream().allMatch(stage -> stage.batchCount() != null)) {
      long remainingSeconds =
          (long)
              Math.ceil(
                  (progress.batchCount() - progress.stagedBatchCount()) * seconds / stagedCount);
      line.add(
          String.format(Locale.ROOT, "ETA %d:%02d", remainingSeconds / 60, remainingSeconds % 60));
    }
    return line.toString();
  }
}
