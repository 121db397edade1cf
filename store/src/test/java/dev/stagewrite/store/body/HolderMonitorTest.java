package dev.stagewrite.store.body;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.SimulatedTime;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class HolderMonitorTest {
  private static final Buffer CONTENT = Buffer.buffer("content");
  private static final Supplier<Future<Buffer>> SILENCE = () -> Promise.<Buffer>promise().future();
  private final SimulatedTime time = new SimulatedTime();
  private final HolderMonitor monitor = new HolderMonitor(time);

  private Future<Buffer> runRead(
      Function<Runnable, Future<Buffer>> read, Supplier<Future<Buffer>> probe) {
    Future<Buffer> result = monitor.monitorRead(0, read, probe);
    time.runUntil(result);
    return result;
  }

  @Test
  void slowReadIsNoLoss() {
    Future<Buffer> result =
        runRead(
            progressListener -> {
              for (long millis = 3000; millis < 30_000; millis += 3000) {
                time.setTimer(millis, progressListener);
              }
              return time.delayValue(30_000, CONTENT);
            },
            SILENCE);
    assertThat(result.result()).isEqualTo(CONTENT);
  }

  @Test
  void starvedReadIsNoLossWhileProbesAreAnswered() {
    assertThat(
            runRead(unused -> time.delayValue(9000, CONTENT), () -> time.delayValue(300, CONTENT))
                .result())
        .isEqualTo(CONTENT);
  }

  @Test
  void silenceIsLossAndLaterReadsLearnItSooner() {
    assertThat(runRead(unused -> SILENCE.get(), SILENCE).cause()).matches(Failures::isLost);
    assertThat(time.getMillis()).isEqualTo(5000);
    assertThat(runRead(unused -> SILENCE.get(), SILENCE).cause()).matches(Failures::isLost);
    assertThat(time.getMillis()).isEqualTo(6000);
    assertThat(runRead(unused -> time.delayValue(10, CONTENT), SILENCE).succeeded()).isTrue();
  }
}
