package dev.stagewrite.store.state;

import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import java.util.List;

/**
 * The last applied batch of one node, and the response to every {@link MutationBatch}.
 *
 * @param epoch the log index at which the session was opened
 * @param outcomes one for each mutation of the batch numbered {@code sequence}
 */
public record SessionRecord(
    long nonce, long epoch, long sequence, long bodyWatermark, List<Outcome> outcomes) {
  /** Returns whether a future batch could still reference {@code body}, which is of this node. */
  boolean canCommit(BodyId body) {
    return body.epoch() > epoch || (body.epoch() == epoch && body.number() >= bodyWatermark);
  }
}
