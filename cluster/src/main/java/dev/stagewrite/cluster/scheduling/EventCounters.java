package dev.stagewrite.cluster.scheduling;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The totals that a coordinator exports as metrics. They outlive its terms. Thread-safe. */
public final class EventCounters {
  /** What is counted. */
  public enum Event {
    ASSIGNED_ATTEMPTS("Attempts sent to workers"),
    SPECULATIVE_ATTEMPTS("Attempts that duplicate a straggler"),
    MOVED_ATTEMPTS("Prefetched attempts moved to another worker"),
    PREEMPTED_ATTEMPTS("Attempts cancelled to give their slots to another job"),
    CANCELLED_ATTEMPTS("Attempts whose result was no longer needed"),
    FAILED_ATTEMPTS("Attempts that failed"),
    LOST_WORKERS("Workers that disconnected or became unresponsive"),
    STAGED_BATCHES("Batches whose record was collected"),
    STAGED_ROWS("Rows of the staged batches"),
    STAGED_BYTES("File bytes of the staged batches"),
    COMMITTED_JOBS("Jobs that ended as committed"),
    FAILED_JOBS("Jobs that stopped or were aborted"),
    CLEANED_JOBS("Ended jobs whose losing attempts and records were deleted"),
    TAKEOVERS("Acquisitions of the lease");

    private final String description;

    Event(String description) {
      this.description = description;
    }

    public String getDescription() {
      return description;
    }
  }

  /** What is timed: a batch from taking a slot until its report, and a finished query stage. */
  public enum Timing {
    BATCH,
    STAGE
  }

  private volatile BiConsumer<Timing, Duration> durationListener = (timing, duration) -> {};

  private final Map<Event, LongAdder> counts =
      Stream.of(Event.values()).collect(Collectors.toMap(event -> event, event -> new LongAdder()));

  /** Adds one to a total. */
  public void incrementCount(Event event) {
    addCount(event, 1);
  }

  /** Adds to a total. */
  public void addCount(Event event, long amount) {
    requireNonNull(counts.get(event)).add(amount);
  }

  public void setDurationListener(BiConsumer<Timing, Duration> listener) {
    durationListener = listener;
  }

  /** Passes a sample to the listener. */
  public void addDuration(Timing timing, Duration duration) {
    durationListener.accept(timing, duration);
  }

  /** Returns a total. */
  public long getCount(Event event) {
    return requireNonNull(counts.get(event)).sum();
  }
}
