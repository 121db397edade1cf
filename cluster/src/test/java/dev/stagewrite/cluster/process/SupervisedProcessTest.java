package dev.stagewrite.cluster.process;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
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
            } else if (request.equals("grow")) {
              call.sendChunk(new byte[1]);
              BUFFERS.add(allocateNativeMemory(LIMIT_BYTES / 2));
              call.sendChunk(new byte[1]);
              new Semaphore(0).acquireUninterruptibly();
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

    /** The JVM's limits cover no mapped memory, just as none of an engine. */
    private static ByteBuffer allocateNativeMemory(long sizeBytes) {
      try (FileChannel file =
          FileChannel.open(Files.createTempFile("memory", null), READ, WRITE, DELETE_ON_CLOSE)) {
        ByteBuffer buffer = file.map(FileChannel.MapMode.PRIVATE, 0, sizeBytes);
        for (int index = 0; index < sizeBytes; index += 4096) {
          buffer.put(index, (byte) 1);
        }
        return buffer;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static SupervisedProcess createProcess() {
    return new SupervisedProcess(
        "query",
        () ->
            new CallableProcess(
                Child.class,
                new CallableProcess.Limits(LIMIT_BYTES, Duration.ofSeconds(30)),
                Map.of()));
  }

  /** An expected failure: each stream fits the limit, so neither should end. */
  @Test
  void knownIssueStreamsThatHaveBegunExceedTheMemoryLimitTogether() {
    try (SupervisedProcess process = createProcess()) {
      AtomicInteger chunkCount = new AtomicInteger();
      Supplier<Long> runStream =
          () ->
              process.sendRequest(
                  "grow", Long.class, () -> false, chunk -> chunkCount.incrementAndGet());
      CompletableFuture<Long> first = CompletableFuture.supplyAsync(runStream);
      waitUntil(() -> chunkCount.get() == 2);

      assertThatThrownBy(runStream::get).hasMessageContaining("passed its memory limit");
      assertThatThrownBy(first::join).hasMessageContaining("The result is incomplete");
    }
  }

  @Test
  void callThatExhaustsMemoryBesideOpenStreamMovesToItsOwnProcess() {
    try (SupervisedProcess process = createProcess()) {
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
