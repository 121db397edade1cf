package dev.stagewrite.store.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.body.BodyUpload;
import dev.stagewrite.store.body.GroupBodies;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.Mutation;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import java.util.Map;

/**
 * Streams a large value to the replicas, and commits a reference to it once a majority has it on
 * disk.
 */
final class BodyValueWriter implements KeyValueStore.ValueWriter {
  private final GroupClient group;
  private final String key;
  private final long sizeBytes;
  private final WriteHints hints;
  private final Future<BodyId> body;

  /** Completes when every earlier call has been passed to the upload. */
  private Future<BodyUpload> upload;

  private long appendedBytes;
  private boolean ended;

  BodyValueWriter(
      GroupClient group, GroupBodies bodies, String key, long sizeBytes, WriteHints hints) {
    this.hints = hints;
    this.group = group;
    this.key = key;
    this.sizeBytes = sizeBytes;
    body = group.allocateBody(sizeBytes).map(allocated -> bodies.placeBody(allocated, hints));
    upload = body.map(allocated -> bodies.startUpload(allocated, hints));
  }

  @Override
  public Future<Void> appendData(Buffer data) {
    appendedBytes += data.length();
    if (upload.succeeded()) {
      return upload.result().appendData(data);
    }
    Promise<Void> appended = Promise.promise();
    upload =
        upload.andThen(
            started ->
                (started.succeeded()
                        ? started.result().appendData(data)
                        : Future.<Void>failedFuture(started.cause()))
                    .onComplete(appended));
    return appended.future();
  }

  @Override
  public Future<Outcome> commitValue(
      String etag, Map<String, String> attributes, Condition condition) {
    if (appendedBytes != sizeBytes) {
      discardValue();
      return InlineValueWriter.failWithWrongSize(appendedBytes, sizeBytes);
    }
    ended = true;
    return upload
        .compose(BodyUpload::finishUpload)
        .compose(
            unused ->
                group.applyMutation(
                    new Mutation(
                        key,
                        new Entry(
                            key,
                            sizeBytes,
                            etag,
                            System.currentTimeMillis(),
                            attributes,
                            body.result().toName().getBytes(UTF_8)),
                        condition),
                    hints.usesReserve()))
        .andThen(unused -> body.onSuccess(group::releaseBody));
  }

  @Override
  public void discardValue() {
    // Releasing a body whose commit is in progress would let the replicas delete it.
    if (!ended) {
      ended = true;
      upload
          .onSuccess(BodyUpload::abortUpload)
          .onComplete(unused -> body.onSuccess(group::releaseBody));
    }
  }
}
