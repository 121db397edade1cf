package dev.stagewrite.systemtests.promises;

import dev.stagewrite.core.job.CommitResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
    return events.stream()
        .collect(Collectors.groupingBy(event -> LedgerChecker.getLedgerName(event.table())))
        .entrySet()
        .stream()
        .map(
            group ->
                group.getKey().startsWith(LedgerClients.NAME_PREFIX)
                    ? new LedgerChecker(group.getKey(), group.getValue()).findViolations()
                    : new TableChecker(group.getValue()).findViolations())
        .flatMap(List::stream)
        .toList();
  }

  /** Counts the events by kind and outcome, which shows what a run exercised. */
  static Map<String, Long> countEvents(List<Event> events) {
    Set<String> committedJobIds =
        events.stream()
            .flatMap(
                event -> Stream.ofNullable(event instanceof Event.Call call ? call.result() : null))
            .map(CommitResult::jobId)
            .collect(Collectors.toSet());
    return events.stream()
        .collect(
            Collectors.groupingBy(
                event -> describeKind(event, committedJobIds),
                TreeMap::new,
                Collectors.counting()));
  }

  private static String describeKind(Event event, Set<String> committedJobIds) {
    if (event instanceof Event.Submission submission) {
      return describeJob(submission.job().mode(), submission.job().jobId(), committedJobIds);
    }
    if (event instanceof Event.StatementSubmission submission) {
      LedgerStatement statement = submission.statement();
      return "ledger "
          + describeJob(statement.kind(), statement.getJobId(event.table()), committedJobIds);
    }
    if (event instanceof Event.ReportSubmission submission) {
      return "report " + describeJob(submission.report(), submission.jobId(), committedJobIds);
    }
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

  private static String describeJob(Enum<?> kind, String jobId, Set<String> committedJobIds) {
    return kind + (committedJobIds.contains(jobId) ? " committed" : " not committed");
  }
}
