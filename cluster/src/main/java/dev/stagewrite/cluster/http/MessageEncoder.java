package dev.stagewrite.cluster.http;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Encodes messages within the size that the other end of a connection accepts. */
final class MessageEncoder {
  private MessageEncoder() {}

  /**
   * Passes the JSON of {@code message} to {@code sender}. A worker's message above {@code
   * limitBytes} is split between its reports, and a report that exceeds it alone becomes a failure.
   */
  static void encodeMessage(Object message, int limitBytes, Consumer<byte[]> sender) {
    byte[] content = Json.encodeValue(message);
    if (content.length <= limitBytes
        || !(message instanceof WorkerMessage events)
        || events.reports().isEmpty()) {
      sender.accept(content);
      return;
    }
    sender.accept(
        Json.encodeValue(
            new WorkerMessage(
                events.epoch(),
                events.registration(),
                events.inputSizes(),
                events.computed(),
                List.of(),
                events.outputSizes(),
                events.isDraining(),
                events.storedObjects(),
                events.unreachableIds())));
    for (WorkerMessage.Report report : events.reports()) {
      content = encodeReport(events, report);
      if (content.length > limitBytes) {
        String text =
            String.format(
                Locale.ROOT,
                "Its report has sizeBytes=%d, above the limit of %d. A report has the statistics of each column in each file: use fewer partitions or a smaller --batch-size",
                content.length,
                limitBytes);
        content =
            encodeReport(
                events,
                new WorkerMessage.Report(
                    report.assignmentId(), null, new Failure(ErrorCode.DATA_ERROR, text), false));
      }
      sender.accept(content);
    }
  }

  private static byte[] encodeReport(WorkerMessage events, WorkerMessage.Report report) {
    return Json.encodeValue(
        new WorkerMessage(
            events.epoch(),
            null,
            List.of(),
            List.of(),
            List.of(report),
            events.outputSizes(),
            events.isDraining()));
  }
}
