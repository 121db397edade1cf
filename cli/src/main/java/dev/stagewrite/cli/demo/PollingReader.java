package dev.stagewrite.cli.demo;

import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.inspect.TableQuery;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Reads a whole table again and again, as a dashboard does, and records each distinct answer. */
final class PollingReader implements AutoCloseable {
  private static final String SQL = "SELECT count(*), sum(total_charge) FROM t";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private final Table table;
  private final Set<String> answers = ConcurrentHashMap.newKeySet();
  private final AtomicInteger pollCount = new AtomicInteger();
  private final CompletableFuture<Void> polling;
  private volatile boolean isStopping;

  PollingReader(Table table) {
    this.table = table;
    this.polling =
        CompletableFuture.runAsync(
            this::pollUntilStopped, table.getEnvironment().parallelism().executor());
  }

  /**
   * Returns the dashboard's answer for one version, or for the current one if {@code version} is
   * null.
   */
  String readAnswer(@Nullable Long version) {
    return new TableQuery(table.getEnvironment())
        .runQuery(table.getLocation(), version, SQL)
        .rows()
        .toString();
  }

  Set<String> getAnswers() {
    return answers;
  }

  int getPollCount() {
    return pollCount.get();
  }

  private void pollUntilStopped() {
    // The last poll starts after the request to stop, so it sees the last version.
    for (boolean isLastPoll = false; !isLastPoll; ) {
      isLastPoll = isStopping;
      if (table.findHead().isPresent()) {
        answers.add(readAnswer(null));
      }
      pollCount.incrementAndGet();
      table.getEnvironment().sleeper().sleep(POLL_INTERVAL);
    }
  }

  /** Stops polling, and throws the failure of any poll. */
  @Override
  public void close() {
    isStopping = true;
    polling.join();
  }
}
