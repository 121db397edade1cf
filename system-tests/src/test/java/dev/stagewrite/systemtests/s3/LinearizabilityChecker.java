package dev.stagewrite.systemtests.s3;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks the history of one key by tracking every state that some order of its operations can
 * reach.
 */
final class LinearizabilityChecker {
  /** {@code appliedSlots} has one bit for each pending operation that has taken effect. */
  private record Configuration(int state, long appliedSlots) {}

  private record Event(long nanos, boolean isEnd, RegisterOperation operation) {}

  private final List<RegisterOperation> slots =
      new ArrayList<>(Collections.nCopies(Long.SIZE, null));
  private Set<Configuration> configurations =
      Set.of(new Configuration(RegisterOperation.ABSENT, 0));

  private LinearizabilityChecker() {}

  /** Returns the first operation whose result no order explains. */
  static Optional<RegisterOperation> findViolation(List<RegisterOperation> history) {
    LinearizabilityChecker checker = new LinearizabilityChecker();
    List<Event> events =
        history.stream()
            .flatMap(
                operation ->
                    Stream.of(
                        new Event(operation.startNanos(), false, operation),
                        new Event(operation.endNanos(), true, operation)))
            .filter(event -> event.nanos() != RegisterOperation.UNKNOWN_END)
            .sorted(Comparator.comparingLong(Event::nanos).thenComparing(Event::isEnd))
            .toList();
    for (Event event : events) {
      if (!event.isEnd()) {
        checker.slots.set(checker.slots.indexOf(null), event.operation());
      } else if (!checker.endOperation(checker.slots.indexOf(event.operation()))) {
        return Optional.of(event.operation());
      }
    }
    return Optional.empty();
  }

  /**
   * Keeps the configurations in which the operation has taken effect; returns whether there is one.
   */
  private boolean endOperation(int endingSlot) {
    Set<Configuration> survivors = new HashSet<>();
    Set<Configuration> visited = new HashSet<>();
    Deque<Configuration> queue = new ArrayDeque<>(configurations);
    while (!queue.isEmpty()) {
      Configuration current = applyReads(queue.poll());
      if (!visited.add(current)) {
        continue;
      }
      if ((current.appliedSlots() & 1L << endingSlot) != 0) {
        survivors.add(
            new Configuration(current.state(), current.appliedSlots() & ~(1L << endingSlot)));
        continue;
      }
      for (int slot = 0; slot < Long.SIZE; slot++) {
        if (isApplicable(slot, current)) {
          queue.add(
              new Configuration(slots.get(slot).newState(), current.appliedSlots() | 1L << slot));
        }
      }
    }
    slots.set(endingSlot, null);
    configurations = survivors;
    return !survivors.isEmpty();
  }

  /** An operation that changes nothing can take effect at once without excluding any order. */
  private Configuration applyReads(Configuration configuration) {
    long appliedSlots = configuration.appliedSlots();
    for (int slot = 0; slot < Long.SIZE; slot++) {
      if (isApplicable(slot, configuration)
          && slots.get(slot).newState() == RegisterOperation.UNCHANGED) {
        appliedSlots |= 1L << slot;
      }
    }
    return new Configuration(configuration.state(), appliedSlots);
  }

  private boolean isApplicable(int slot, Configuration configuration) {
    return slots.get(slot) != null
        && (configuration.appliedSlots() & 1L << slot) == 0
        && slots.get(slot).precondition().test(configuration.state());
  }
}
