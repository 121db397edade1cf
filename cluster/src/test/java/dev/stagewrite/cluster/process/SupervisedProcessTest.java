package dev.stagewrite.cluster.process;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SupervisedProcessTest {
  private static final long LIMIT_BYTES = 500_000_000;

  /** Streams ten chunks, or allocates most of the limit beside such a stream. */
  static final class Child {
    private static final List<ByteBuffer> BUFFERS = new ArrayList<>();
    private static volatile boolean isStreaming;

    private Child() {}

    public static void main(String[] arguments) {
      CallableProcess.serveCalls(
          String.class,
          (request, call) -> {
            if (request.equals("stream")) {
              isStreaming = true;
              for (int index = 0; index < 10; index++) {
                call.sendChunk(new byte[1]);
              }
            } else if (isStreaming) {
              AtomicBoolean isCancelled = new AtomicBoolean();
              call.addCancellationListener(() -> isCancelled.set(true));
              BUFFERS.add(ByteBuffer.allocateDirect(230_000_000));
              BUFFERS.add(ByteBuffer.allocate(60_000_000));
              waitUntil(isCancelled::get);
            }
            return ProcessHandle.current().pid();
          });
    }
  }

  @Test
  void callThatExhaustsMemoryBesideOpenStreamMovesToItsOwnProcess() {
    try (SupervisedProcess process =
        new SupervisedProcess(
            "query",
            () ->
                new CallableProcess(
                    Child.class,
                    new CallableProcess.Limits(LIMIT_BYTES, Duration.ofSeconds(30)),
                    Map.of()))) {
      AtomicInteger chunkCount = new AtomicInteger();
      CompletableFuture<Long> otherProcessId = new CompletableFuture<>();

      long processId =
          process.sendRequest(
              "stream",
              Long.class,
              () -> false,
              chunk -> {
                if (chunkCount.incrementAndGet() == 1) {
                  otherProcessId.complete(
                      process.sendRequest("allocate", Long.class, () -> false, unused -> {}));
                }
              });

      assertThat(chunkCount).hasValue(10);
      assertThat(otherProcessId.join()).isNotEqualTo(processId);
    }
  }
}
