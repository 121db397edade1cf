package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.Future;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes a body to this node's disk on worker threads. */
final class LocalSink implements BodySink {
  private interface Step {
    void run(PartialFile file) throws IOException;
  }

  private final WriteQueue queue;
  private final DataDirectory directory;
  private final Future<PartialFile> file;
  private WriteQueue.Task<?> currentTask;
  private Future<Void> lastStep;
  private boolean aborted;

  LocalSink(
      WriteQueue queue, DataDirectory directory, BodyFiles files, BodyId body, WriteHints hints) {
    this.queue = queue;
    this.directory = directory;
    WriteQueue.Task<PartialFile> creation =
        queue.submitTask(() -> new PartialFile(files, directory, body, hints));
    currentTask = creation;
    file = creation.getResult();
    lastStep = file.mapEmpty();
  }

  @Override
  public Future<Void> writeChunk(ByteBuffer chunk) {
    return queue.admitChunk(() -> addStep(open -> open.writeBytes(chunk)));
  }

  @Override
  public Future<Void> finishFile() {
    return addStep(
        open -> {
          try (open) {
            open.publishFile();
          }
        });
  }

  @Override
  public void abortFile() {
    aborted = true;
    // This fails the later steps too, which releases their chunks even if the disk has stalled.
    currentTask.cancelTask(createAbortException());
    lastStep
        .transform(unused -> file)
        .onSuccess(
            open ->
                queue.submitTask(
                    () -> {
                      open.close();
                      return true;
                    }));
  }

  private Future<Void> addStep(Step step) {
    lastStep =
        lastStep.compose(
            unused -> aborted ? Future.failedFuture(createAbortException()) : submitStep(step));
    return lastStep;
  }

  private Future<Void> submitStep(Step step) {
    currentTask =
        queue.submitTask(
            () -> {
              try {
                step.run(file.result());
              } catch (IOException e) {
                // Reports a full disk as such.
                directory.requireSpace(0);
                throw e;
              }
              return true;
            });
    return currentTask.getResult().mapEmpty();
  }

  private static StoreException createAbortException() {
    return Failures.createUnavailable("the upload was aborted");
  }
}
