package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.peer.SimulatedTime;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TermConfirmerTest {
  @Test
  void readsShareOnlyRequestThatIsSentAfterTheyBegan() throws InterruptedException {
    Vertx vertx = Vertx.vertx();
    try {
      Context context = vertx.getOrCreateContext();
      BlockingQueue<Promise<Long>> requests = new LinkedBlockingQueue<>();
      TermConfirmer confirmer =
          new TermConfirmer(
              new SimulatedTime(), context, List.of(1), follower -> Future.future(requests::add));
      Future<Void> first = confirmer.confirmTerm(5);
      Promise<Long> firstRequest = requests.take();
      List<Future<Void>> later =
          Stream.generate(() -> confirmer.confirmTerm(5)).limit(200).toList();

      firstRequest.complete(5L);
      requests.take().complete(6L);

      first.await();
      later.forEach(read -> TestCluster.assertFails(503, read));
      assertThat(requests).isEmpty();
    } finally {
      vertx.close().await();
    }
  }
}
