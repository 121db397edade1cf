package dev.stagewrite.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Fragment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessageEncoderTest {
  private static final int LIMIT_BYTES = 1000;

  private static WorkerMessage.Report createReport(int index, int sizeBytes) {
    return new WorkerMessage.Report(
        index, new Fragment(index, 1, null, "a".repeat(sizeBytes), List.of(), null), null, false);
  }

  @Test
  void splitsLargeMessageAndFailsOnlyTheOversizedReport() {
    List<WorkerMessage.Report> reports =
        List.of(createReport(0, 500), createReport(1, 2000), createReport(2, 500));
    List<WorkerMessage.Report> received = new ArrayList<>();

    MessageEncoder.encodeMessage(
        new WorkerMessage(1, null, List.of(), List.of(), reports, List.of(), false),
        LIMIT_BYTES,
        content -> {
          assertThat(content.length).isLessThanOrEqualTo(LIMIT_BYTES);
          received.addAll(Json.decodeValue(content, WorkerMessage.class).reports());
        });

    assertThat(received).extracting(WorkerMessage.Report::assignmentId).containsExactly(0L, 1L, 2L);
    assertThat(received)
        .extracting(report -> report.fragment() != null)
        .containsExactly(true, false, true);
    assertThat(received.get(1).failure().code()).isEqualTo(ErrorCode.DATA_ERROR);
  }
}
