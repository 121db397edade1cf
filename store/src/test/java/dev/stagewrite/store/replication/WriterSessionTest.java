package dev.stagewrite.store.replication;

import static dev.stagewrite.store.replication.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import dev.stagewrite.store.state.Mutation;
import dev.stagewrite.store.state.MutationBatch;
import dev.stagewrite.store.state.SessionRecord;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class WriterSessionTest {
  private final List<MutationBatch> batches = new ArrayList<>();

  private static Future<SessionRecord> createResponse(MutationBatch batch, Outcome... outcomes) {
    return Future.succeededFuture(
        new SessionRecord(batch.nonce(), 1, batch.sequence(), 0, List.of(outcomes)));
  }

  /** The write gets a 507 after {@code attemptCount} attempts; {@code responder} answers next. */
  private Future<List<Outcome>> commitRefusedWrite(
      int attemptCount, Function<MutationBatch, Future<SessionRecord>> responder) {
    return new WriterSession(
            0,
            (batch, options, attemptListener) -> {
              batches.add(batch);
              if (batch.mutations().isEmpty()) {
                return batch.sequence() == 0 ? createResponse(batch) : responder.apply(batch);
              }
              for (int index = 0; index < attemptCount; index++) {
                attemptListener.run();
              }
              return Future.failedFuture(Failures.createDiskFull("the disk is full"));
            })
        .commitMutations(List.of(new Mutation("key", null, Condition.NONE)), Set.of());
  }

  @Test
  void returnsOutcomeOfAppliedAttempt() {
    assertThat(commitRefusedWrite(2, batch -> createResponse(batch, Outcome.WRITTEN)).await())
        .containsExactly(Outcome.WRITTEN);
  }

  @Test
  void consumesSequenceNumberBeforeReportingRefusal() {
    assertFails(507, commitRefusedWrite(2, batch -> createResponse(batch)));
    assertThat(batches).extracting(MutationBatch::sequence).containsExactly(0L, 1L, 1L);
  }

  @Test
  void reportsUnknownOutcomeAsUnavailable() {
    assertFails(503, commitRefusedWrite(2, batch -> Future.failedFuture("no leader")));
  }

  @Test
  void reportsRefusalOfOnlyAttemptWithoutFurtherBatch() {
    assertFails(507, commitRefusedWrite(1, batch -> createResponse(batch)));
    assertThat(batches).hasSize(2);
  }
}
