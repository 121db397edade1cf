package dev.stagewrite.store.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.Failures;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HedgedCallerTest {
  private final SimulatedTime time = new SimulatedTime();
  private final List<Integer> askedNodes = new ArrayList<>();

  private Future<Integer> runCall(HedgedCaller.Attempt<Integer> attempt) {
    Future<Integer> result =
        new HedgedCaller(time, List.of(0, 1, 2), 500)
            .callOnce(
                20_000,
                (node, progressListener) -> {
                  askedNodes.add(node);
                  return attempt.callNode(node, progressListener);
                });
    time.runUntil(result);
    return result;
  }

  @Test
  void slowResponseCausesNeitherHedgeNorTimeout() {
    Future<Integer> result =
        runCall(
            (node, progressListener) -> {
              for (long millis = 100; millis < 60_000; millis += 2000) {
                time.setTimer(millis, progressListener);
              }
              return time.delayValue(60_000, node);
            });
    assertThat(result.result()).isZero();
    assertThat(askedNodes).containsExactly(0);
  }

  @Test
  void refusalAddsOneRequest() {
    runCall(
        (node, progressListener) ->
            node == 0
                ? Future.failedFuture(Failures.createOverloaded("at the limit"))
                : time.delayValue(400, node));
    assertThat(askedNodes).containsExactly(0, 1);
  }

  @Test
  void hedgesResponseThatStops() {
    Future<Integer> result =
        runCall(
            (node, progressListener) -> {
              time.setTimer(10, progressListener);
              return node == 0 ? Promise.<Integer>promise().future() : time.delayValue(20, node);
            });
    assertThat(result.result()).isOne();
    assertThat(askedNodes).containsExactly(0, 1);
  }

  @Test
  void failsWhenAllNodesAreSilent() {
    assertThat(runCall((node, progressListener) -> Promise.<Integer>promise().future()).cause())
        .hasMessage("node 0: no response; node 1: no response; node 2: no response");
    assertThat(time.getMillis()).isEqualTo(20_000);
  }
}
