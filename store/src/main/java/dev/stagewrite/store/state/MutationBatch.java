package dev.stagewrite.store.state;

import static java.util.Objects.requireNonNull;

import java.util.List;

/**
 * One log entry: the mutations that one node collected for one group. A node has one batch in
 * progress per group and may send it any number of times; it is applied at most once, and never
 * after a later batch.
 *
 * @param nonce a random value that identifies the sender's session
 * @param sequence 0 opens the session and ends the node's previous one
 * @param bodyWatermark no later batch of this session references a body with a lower number
 */
public record MutationBatch(
    int nodeIndex,
    long nonce,
    long epoch,
    long sequence,
    long bodyWatermark,
    List<Mutation> mutations) {
  /** Throws unless every replica can apply this batch, which may have been decoded from a peer. */
  public void requireValid() {
    for (Mutation mutation : requireNonNull(mutations, "mutations is null")) {
      requireNonNull(mutation, "a mutation is null").requireValid();
    }
  }
}
