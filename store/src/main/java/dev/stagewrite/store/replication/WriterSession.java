package dev.stagewrite.store.replication;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import dev.stagewrite.store.peer.CallOption;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.Mutation;
import dev.stagewrite.store.state.MutationBatch;
import dev.stagewrite.store.state.SessionRecord;
import io.vertx.core.Future;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * This node's session with one group. It numbers batches, so that each is applied at most once, and
 * bodies, so that replicas can tell an abandoned body from one whose commit is still to come.
 */
final class WriterSession {
  /** Delivers a batch to the group's leader, and runs {@code attemptListener} for each attempt. */
  interface BatchSender {
    Future<SessionRecord> sendBatch(
        MutationBatch batch, Set<CallOption> options, Runnable attemptListener);
  }

  private static final SecureRandom NONCES = new SecureRandom();
  private final int nodeIndex;
  private final BatchSender sender;
  private final TreeSet<Long> openBodyNumbers = new TreeSet<>();
  private long nextBodyNumber;
  private long nonce = NONCES.nextLong();
  private long sequence;
  private volatile @Nullable SessionRecord acknowledged;

  WriterSession(int nodeIndex, BatchSender sender) {
    this.nodeIndex = nodeIndex;
    this.sender = sender;
  }

  /**
   * Commits mutations, after opening the session if necessary. Called on the group's context, one
   * batch at a time.
   */
  Future<List<Outcome>> commitMutations(List<Mutation> mutations, Set<CallOption> options) {
    SessionRecord session = acknowledged;
    if (session == null) {
      return sendBatch(new MutationBatch(nodeIndex, nonce, 0, 0, 0, List.of()), options)
          .compose(unused -> commitMutations(mutations, options));
    }
    if (mutations.stream()
        .flatMap(mutation -> BodyId.findBody(mutation.entry()).stream())
        .anyMatch(body -> body.epoch() != session.epoch())) {
      return Future.failedFuture(
          Failures.createUnavailable(
              "the session of node " + nodeIndex + " was replaced during an upload"));
    }
    return sendBatch(
        new MutationBatch(
            nodeIndex, nonce, session.epoch(), ++sequence, getBodyWatermark(), mutations),
        options);
  }

  private Future<List<Outcome>> sendBatch(MutationBatch batch, Set<CallOption> options) {
    AtomicInteger attemptCount = new AtomicInteger();
    return sendAttempts(batch, options, attemptCount::incrementAndGet)
        .recover(
            failure ->
                Failures.isDiskFull(failure) && attemptCount.get() > 1
                    ? resolveRefusal(batch, failure)
                    : Future.failedFuture(failure));
  }

  /**
   * Determines the outcome of {@code batch} after one of several attempts got a 507. An empty batch
   * with the same sequence number either returns the outcomes of an attempt that was applied, or
   * consumes that number, so that no attempt can be applied later.
   */
  private Future<List<Outcome>> resolveRefusal(MutationBatch batch, Throwable refusal) {
    MutationBatch emptyBatch =
        new MutationBatch(
            nodeIndex,
            batch.nonce(),
            batch.epoch(),
            batch.sequence(),
            batch.bodyWatermark(),
            List.of());
    return sendAttempts(emptyBatch, Set.of(CallOption.USE_RESERVE), () -> {})
        .compose(
            outcomes ->
                outcomes.isEmpty()
                    ? Future.failedFuture(refusal)
                    : Future.succeededFuture(outcomes),
            failure ->
                Future.failedFuture(
                    Failures.createUnavailable(String.valueOf(failure.getMessage()))));
  }

  private Future<List<Outcome>> sendAttempts(
      MutationBatch batch, Set<CallOption> options, Runnable attemptListener) {
    return sender
        .sendBatch(batch, options, attemptListener)
        .map(
            session -> {
              if (session.nonce() != batch.nonce() || session.sequence() != batch.sequence()) {
                // A delayed request of this node's previous process has replaced the session.
                acknowledged = null;
                nonce = NONCES.nextLong();
                throw Failures.createUnavailable(
                    "the session of node " + nodeIndex + " was replaced");
              }
              acknowledged = session;
              return session.outcomes();
            });
  }

  boolean isOpen() {
    return acknowledged != null;
  }

  /** Returns whether the group has yet to learn of this session or of its current watermark. */
  boolean needsUpdate() {
    SessionRecord session = acknowledged;
    return session == null || session.bodyWatermark() != getBodyWatermark();
  }

  /** Returns a new id, which replicas protect until {@link #releaseBody}. */
  synchronized BodyId allocateBody(long sizeBytes) {
    SessionRecord session = acknowledged;
    if (session == null) {
      throw Failures.createUnavailable("node " + nodeIndex + " has no session with the group");
    }
    openBodyNumbers.add(nextBodyNumber);
    return new BodyId(nodeIndex, session.epoch(), nextBodyNumber++, sizeBytes, 0);
  }

  /** Declares that no further batch will reference {@code body}. */
  synchronized void releaseBody(BodyId body) {
    openBodyNumbers.remove(body.number());
  }

  private synchronized long getBodyWatermark() {
    return openBodyNumbers.isEmpty() ? nextBodyNumber : openBodyNumbers.first();
  }
}
