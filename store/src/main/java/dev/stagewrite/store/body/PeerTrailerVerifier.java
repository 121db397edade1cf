package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.AsyncResult;
import io.vertx.core.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/** Compares a trailer with those of the other replicas. Two equal trailers are a majority. */
record PeerTrailerVerifier(BodyEnvironment environment, Context context, int groupIndex)
    implements TrailerVerifier {
  private static final long RESPONSE_TIMEOUT_MILLIS = 2000;
  private static final long RESPONSE_TIMEOUT_AFTER_MATCH_MILLIS = 100;

  /** Release 0.1.0 may have repaired one replica from a wrong file, so no peer may disagree. */
  @Override
  public boolean isConfirmed(BodyId body, long trailerChecksum) {
    List<Long> checksums = listChecksums(requestChecksums(body, trailerChecksum));
    return !checksums.isEmpty() && checksums.stream().allMatch(other -> other == trailerChecksum);
  }

  @Override
  public boolean hasIndependentCopy() {
    return true;
  }

  @Override
  public Result verifyTrailer(BodyId body, long trailerChecksum) {
    List<AsyncResult<Long>> responses = requestChecksums(body, trailerChecksum);
    List<Long> checksums = listChecksums(responses);
    if (checksums.contains(trailerChecksum)) {
      return Result.MATCH;
    }
    if (Set.copyOf(checksums).size() < checksums.size()) {
      return Result.MISMATCH;
    }
    int peerCount = environment.topology().getOtherMembers(groupIndex).size();
    if (checksums.isEmpty()
        && (responses.stream().filter(response -> Failures.isLost(response.cause())).count()
                == peerCount
            || responses.stream()
                .anyMatch(response -> Failures.isUnknownOperation(response.cause())))) {
      return Result.UNKNOWN;
    }
    throw Failures.createUnavailable(
        "no other replica confirms the block checksums of body "
            + body.toName()
            + "; replicas with different checksums: "
            + checksums.size());
  }

  private static List<Long> listChecksums(List<AsyncResult<Long>> responses) {
    return responses.stream().filter(AsyncResult::succeeded).map(AsyncResult::result).toList();
  }

  /** Returns the responses that arrive in time. Waits only briefly after one that matches. */
  private List<AsyncResult<Long>> requestChecksums(BodyId body, long trailerChecksum) {
    List<Integer> peers = environment.topology().getOtherMembers(groupIndex);
    BlockingQueue<AsyncResult<Long>> responses = new ArrayBlockingQueue<>(peers.size());
    for (int peer : peers) {
      context.runOnContext(
          unused ->
              environment
                  .client()
                  .callPeer(
                      peer,
                      PeerOperation.GET_TRAILER_CHECKSUM,
                      groupIndex,
                      Codec.encodeBuffer(body))
                  .map(content -> content.getLong(0))
                  .onComplete(response -> responses.add(response)));
    }
    List<AsyncResult<Long>> received = new ArrayList<>();
    try {
      while (received.size() < peers.size()) {
        AsyncResult<Long> response =
            responses.poll(
                listChecksums(received).contains(trailerChecksum)
                    ? RESPONSE_TIMEOUT_AFTER_MATCH_MILLIS
                    : RESPONSE_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
        if (response == null) {
          break;
        }
        received.add(response);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Failures.convertFailure(e);
    }
    return received;
  }
}
