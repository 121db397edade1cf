package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.chunk.ByteBuffers;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.util.function.Function;

/** Streams a body to another node. */
final class RemoteSink implements BodySink {
  private final Future<HttpClientRequest> request;
  private final Future<Buffer> response;
  private Future<HttpClientRequest> lastStep;

  RemoteSink(
      PeerClient client, int nodeIndex, int groupIndex, BodyId body, CachePolicy cachePolicy) {
    request =
        client
            .openRequest(nodeIndex, PeerOperation.WRITE_BODY, groupIndex, body.toName())
            .map(
                open ->
                    open.putHeader(
                            HttpHeaders.CONTENT_LENGTH,
                            Long.toString(BlockChecksums.computeFileSize(body)))
                        .putHeader(CachePolicy.HEADER_NAME, cachePolicy.name())
                        .exceptionHandler(reportedByResponse -> {}));
    response = request.compose(open -> open.response().compose(PeerClient::readResponse));
    lastStep = request;
  }

  @Override
  public Future<Void> writeChunk(ByteBuffer chunk) {
    return addStep(open -> open.write(ByteBuffers.wrapBytes(chunk)));
  }

  @Override
  public Future<Void> finishFile() {
    return addStep(HttpClientRequest::end).compose(unused -> response).mapEmpty();
  }

  @Override
  public void abortFile() {
    request.onSuccess(HttpClientRequest::reset);
  }

  private Future<Void> addStep(Function<HttpClientRequest, Future<?>> step) {
    // A peer that refuses the body responds before the request has ended.
    lastStep =
        lastStep.compose(
            open ->
                response.failed()
                    ? Future.failedFuture(response.cause())
                    : step.apply(open).map(open));
    return lastStep.mapEmpty();
  }
}
