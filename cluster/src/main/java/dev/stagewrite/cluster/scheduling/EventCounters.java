package dev.stagewrite.cluster.scheduling;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The totals that a coordinator exports as metrics. They outlive its terms. Thread-safe. */
public final class EventCounters {
  /** What is counted. */
  public enum Event {
    ASSIGNED_ATTEMPTS,
    SPECULATIVE_ATTEMPTS,
    MOVED_ATTEMPTS,
    CANCELLED_ATTEMPTS,
    FAILED_ATTEMPTS,
    LOST_WORKERS,
    STAGED_BATCHES,
    STAGED_ROWS,
    STAGED_BYTES,
    COMMITTED_JOBS,
    FAILED_JOBS,
    CLEANED_JOBS,
    TAKEOVERS
  }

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

  /** Returns a total. */
  public long getCount(Event event) {
    return requireNonNull(counts.get(event)).sum();
  }
}
