package dev.stagewrite.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CoalescingReaderTest {
  @Test
  void neverReturnsValueOlderThanTheCall() {
    AtomicLong version = new AtomicLong();
    Parallelism parallelism = Parallelism.ofThreads(32);
    CoalescingReader<Long> reader =
        new CoalescingReader<>(
            () -> {
              long value = version.get();
              Sleeper.SYSTEM.sleep(Duration.ofMillis(1));
              return value;
            },
            parallelism.executor());
    parallelism.forEachIndex(
        2000,
        unused -> {
          long acknowledged = version.incrementAndGet();
          assertThat(reader.readValue().join()).isGreaterThanOrEqualTo(acknowledged);
        });
  }

  @Test
  void sharesOneReadBetweenWaitingCallers() {
    List<Runnable> tasks = new ArrayList<>();
    AtomicInteger readCount = new AtomicInteger();
    CoalescingReader<Integer> reader =
        new CoalescingReader<>(readCount::incrementAndGet, tasks::add);
    List<CompletableFuture<Integer>> results =
        Stream.generate(reader::readValue).limit(100).toList();
    tasks.forEach(Runnable::run);
    assertThat(results).allMatch(result -> result.join() == 1);
  }
}
