package dev.stagewrite.systemtests.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.table.Table;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Appends events to a file, one JSON object for each line. Thread-safe. */
final class History implements AutoCloseable {
  private final BufferedWriter writer;
  private final long originNanos = System.nanoTime();

  History(Path file) throws IOException {
    writer = Files.newBufferedWriter(file);
  }

  static List<Event> readEvents(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return lines.map(line -> Json.decodeValue(line.getBytes(UTF_8), Event.class)).toList();
    }
  }

  long getNanos() {
    return System.nanoTime() - originNanos;
  }

  synchronized void addEvent(Event event) {
    try {
      writer.write(new String(Json.encodeValue(event), UTF_8));
      writer.newLine();
      writer.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends a request, and records and returns its response or failure. */
  Event.Call recordCall(
      Table table,
      Event.Operation operation,
      @Nullable String jobId,
      @Nullable Long version,
      Callable<?> request) {
    long startNanos = getNanos();
    Object response = null;
    Failure failure = null;
    try {
      response = request.call();
    } catch (Exception e) {
      failure = Failure.of(e);
    }
    CommitResult result = response instanceof CommitResult committed ? committed : null;
    Event.Call call =
        new Event.Call(
            table.getLocation().getName(),
            operation,
            jobId,
            version,
            startNanos,
            getNanos(),
            result,
            result != null || response == null ? null : Json.MAPPER.valueToTree(response),
            failure);
    addEvent(call);
    return call;
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }
}
