package dev.stagewrite.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.SimulatedTime;
import io.vertx.core.Future;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TransferWindowTest {
  private static final long SIZE_BYTES = 4_000_000;
  private final SimulatedTime time = new SimulatedTime();
  private final TransferWindow window = new TransferWindow(time, "uploads");
  private int activeCount;
  private int peakCount;

  private Future<String> startTransfer(LongSupplier durationMillis) {
    return startTransfer("client", durationMillis);
  }

  private Future<String> startTransfer(String clientAddress, LongSupplier durationMillis) {
    return startTransfer(clientAddress, 0, durationMillis);
  }

  private Future<String> startTransfer(
      String clientId, long waitedMillis, LongSupplier durationMillis) {
    return window.admitTransfer(
        clientId,
        waitedMillis,
        SIZE_BYTES,
        task -> time.setTimer(0, task),
        () -> {
          peakCount = Math.max(peakCount, ++activeCount);
          return time.delayValue(durationMillis.getAsLong(), "done")
              .andThen(unused -> activeCount--);
        });
  }

  private List<Future<String>> startTransfers(int count, long durationMillis) {
    return Stream.generate(() -> startTransfer(() -> durationMillis)).limit(count).toList();
  }

  @Test
  void fastNodeServesBurstWithoutRefusalAndThenWithoutWait() {
    Future<?> burst = Future.all(startTransfers(500, 10));
    assertThat(time.runUntil(burst)).isLessThan(100);
    assertThat(burst.succeeded()).isTrue();
    assertThat(time.runUntil(Future.all(startTransfers(200, 10)))).isEqualTo(10);
  }

  @Test
  void saturatedNodeRefusesAllButFewTransfers() {
    List<Future<String>> results = startTransfers(300, 20_000);
    time.runUntil(Future.join(results));
    assertThat(peakCount).isEqualTo(10);
    assertThat(results)
        .filteredOn(Future::failed)
        .hasSize(290)
        .allMatch(result -> Failures.isOverloaded(result.cause()));
  }

  @Test
  void shrinksWhenLinkBecomesSlow() {
    time.runUntil(Future.all(startTransfers(500, 10)));
    time.runUntil(Future.join(startTransfers(200, 20_000)));
    peakCount = 0;
    time.runUntil(Future.join(startTransfers(200, 20_000)));
    assertThat(peakCount).isEqualTo(10);
  }

  @Test
  void saturatedNodeBoundsTransfersOfManyClients() {
    time.runUntil(
        Future.join(
            IntStream.range(0, 300)
                .mapToObj(index -> startTransfer("client" + index, () -> 20_000))
                .toList()));
    assertThat(peakCount).isEqualTo(18);
  }

  @Test
  void clientPrecedesSlowOneThatHoldsEverySlotAndHasWaiters() {
    time.runUntil(startTransfers(32, 600_000).get(31));
    startTransfers(200, 600_000);
    Future<?> burst =
        Future.all(Stream.generate(() -> startTransfer("fast", () -> 10)).limit(20).toList());
    assertThat(time.runUntil(burst)).isLessThan(100);
    assertThat(burst.succeeded()).isTrue();
  }

  @Test
  void freeSlotGoesToCallThatWasRefusedBefore() {
    startTransfers(7, 600_000);
    startTransfer(() -> 900);
    startTransfers(100, 600_000);
    Future<String> repeated = startTransfer("client", 30_000, () -> 10);
    time.runUntil(repeated);
    assertThat(repeated.succeeded()).isTrue();
  }

  @Test
  void slowClientDoesNotExcludeFastOnes() {
    startTransfers(8, 600_000);
    time.runUntil(startTransfer(() -> 10));
    Future<?> burst = Future.all(startTransfers(100, 10));
    assertThat(time.runUntil(burst)).isLessThan(100);
    assertThat(burst.succeeded()).isTrue();
  }
}
