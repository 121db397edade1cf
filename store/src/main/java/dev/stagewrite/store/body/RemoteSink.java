package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.chunk.ByteBuffers;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.util.function.Function;

/** Streams a body to another node. */
final class RemoteSink implements BodySink {
  private final Promise<HttpClientRequest> request = Promise.promise();
  private final Future<Buffer> response;
  private Future<HttpClientRequest> lastStep;

  /** Once the request is sent and answered, its connection may serve another request. */
  private boolean isSent;

  RemoteSink(PeerClient client, int nodeIndex, int groupIndex, BodyId body, WriteHints hints) {
    response = request.future().compose(open -> open.response().compose(PeerClient::readResponse));
    lastStep = request.future();
    client
        .openRequest(nodeIndex, PeerOperation.WRITE_BODY, groupIndex, body.toName())
        .onFailure(request::tryFail)
        .onSuccess(
            open -> {
              hints.addHeaders(open.headers());
              open.putHeader(
                      HttpHeaders.CONTENT_LENGTH,
                      Long.toString(BlockChecksums.computeFileSize(body)))
                  .exceptionHandler(reportedByResponse -> {});
              if (!request.tryComplete(open)) {
                open.reset();
              }
            });
  }

  @Override
  public Future<Void> writeChunk(ByteBuffer chunk) {
    return addStep(open -> open.write(ByteBuffers.wrapBytes(chunk)));
  }

  @Override
  public Future<Void> finishFile() {
    return addStep(HttpClientRequest::end)
        .onSuccess(unused -> isSent = true)
        .compose(unused -> response)
        .mapEmpty();
  }

  @Override
  public void abortFile() {
    // Failing the promise releases the chunks that wait for a connection.
    request.tryFail(Failures.createUnavailable("the upload was aborted"));
    if (!response.succeeded() && !(response.failed() && isSent)) {
      request.future().onSuccess(PeerClient::abortRequest);
    }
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
