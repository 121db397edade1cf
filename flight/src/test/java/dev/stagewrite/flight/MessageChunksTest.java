package dev.stagewrite.flight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class MessageChunksTest {
  private final Semaphore budget = new Semaphore(MessageChunks.BUDGET_BYTES);

  @Test
  void reassemblesMessagesAroundTheChunkSize() {
    int size = MessageChunks.CHUNK_SIZE_BYTES;
    try (MessageChunks chunks = new MessageChunks(budget)) {
      for (int length : List.of(1, size, size + 1, 2 * size, 3)) {
        byte[] message = new byte[length];
        new Random(length).nextBytes(message);
        assertThat(relayMessage(chunks, message)).containsExactly(message);
        assertThat(chunks.hasReservation()).isEqualTo(length > size);
        chunks.releaseBudget();
      }
    }
    assertThat(budget.availablePermits()).isEqualTo(MessageChunks.BUDGET_BYTES);
  }

  @Test
  void delaysOnlyWideMessagesWhileOtherResultsHoldTheBudget() {
    byte[] wideMessage = new byte[MessageChunks.BUDGET_BYTES / 2 + 1];
    try (MessageChunks second = new MessageChunks(budget)) {
      try (MessageChunks first = new MessageChunks(budget)) {
        assertThat(relayMessage(first, wideMessage)).hasSize(1);
        assertThat(relayMessage(second, new byte[MessageChunks.CHUNK_SIZE_BYTES])).hasSize(1);
        assertThatThrownBy(() -> relayMessage(second, wideMessage))
            .hasMessageContaining("cancelled");
      }
      assertThat(relayMessage(second, wideMessage)).hasSize(1);
    }
  }

  /** The result counts as cancelled as soon as it has to wait. */
  private static List<byte[]> relayMessage(MessageChunks chunks, byte[] message) {
    List<byte[]> messages = new ArrayList<>();
    MessageChunks.splitMessage(message, chunk -> messages.add(chunks.addChunk(chunk, () -> true)));
    messages.removeIf(Objects::isNull);
    return messages;
  }
}
