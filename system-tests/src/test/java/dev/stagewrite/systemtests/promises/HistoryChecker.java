package dev.stagewrite.systemtests.promises;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks a recorded history. As a program it takes the history file, and exits with code 1 after a
 * violation.
 */
public final class HistoryChecker {
  private HistoryChecker() {}

  /** Prints the counts of the history's events, and its violations. */
  public static void main(String[] arguments) throws IOException {
    List<Event> events = History.readEvents(Path.of(arguments[0]));
    countEvents(events).forEach((kind, count) -> System.out.println(kind + ": " + count));
    List<Violation> violations = findViolations(events);
    violations.forEach(System.out::println);
    System.out.println("violationCount=" + violations.size());
    System.exit(violations.isEmpty() ? 0 : 1);
  }

  static List<Violation> findViolations(List<Event> events) {
    return events.stream().collect(Collectors.groupingBy(Event::table)).values().stream()
        .flatMap(tableEvents -> new TableChecker(tableEvents).findViolations().stream())
        .toList();
  }

  /** Counts the events by kind and outcome, which shows what a run exercised. */
  static Map<String, Long> countEvents(List<Event> events) {
    return events.stream()
        .collect(
            Collectors.groupingBy(
                HistoryChecker::describeKind, TreeMap::new, Collectors.counting()));
  }

  private static String describeKind(Event event) {
    if (event instanceof Event.Call call) {
      return call.operation()
          + " "
          + (call.failure() == null ? "succeeded" : call.failure().code());
    }
    if (event instanceof Event.Read read) {
      return read.source() + (read.missingFile() == null ? " rows" : " missing file");
    }
    return event.getClass().getSimpleName();
  }
}
