package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.AsyncResult;
import io.vertx.core.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/** Compares a trailer with those of the other replicas. Two equal trailers are a majority. */
record PeerTrailerVerifier(BodyEnvironment environment, Context context, int groupIndex)
    implements TrailerVerifier {
  private static final long RESPONSE_TIMEOUT_MILLIS = 2000;

  @Override
  public Result verifyTrailer(BodyId body, long trailerChecksum) {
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
    List<Long> otherChecksums = new ArrayList<>();
    int missingCount = 0;
    boolean hasEarlierRelease = false;
    for (int index = 0; index < peers.size(); index++) {
      AsyncResult<Long> response;
      try {
        response = responses.poll(RESPONSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw Failures.convertFailure(e);
      }
      if (response == null) {
        break;
      } else if (response.failed()) {
        missingCount += Failures.isLost(response.cause()) ? 1 : 0;
        hasEarlierRelease |= Failures.isUnknownOperation(response.cause());
      } else if (response.result() == trailerChecksum) {
        return Result.MATCH;
      } else if (otherChecksums.contains(response.result())) {
        return Result.MISMATCH;
      } else {
        otherChecksums.add(response.result());
      }
    }
    if (otherChecksums.isEmpty() && (missingCount == peers.size() || hasEarlierRelease)) {
      return Result.UNKNOWN;
    }
    throw Failures.createUnavailable(
        "no other replica confirms the block checksums of body "
            + body.toName()
            + "; replicas with different checksums: "
            + otherChecksums.size());
  }
}
