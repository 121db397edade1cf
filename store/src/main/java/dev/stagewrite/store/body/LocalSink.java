package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.Future;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes a body to this node's disk on worker threads. */
final class LocalSink implements BodySink {
  private interface Step {
    void run(PartialFile file) throws IOException;
  }

  private final BodyEnvironment environment;
  private final Future<PartialFile> file;
  private Future<Void> lastStep;
  private volatile boolean aborted;

  LocalSink(BodyEnvironment environment, BodyFiles files, BodyId body, WriteHints hints) {
    this.environment = environment;
    file =
        environment
            .writeExecutor()
            .executeBlocking(
                () -> new PartialFile(files, environment.directory(), body, hints), false);
    lastStep = file.mapEmpty();
  }

  @Override
  public Future<Void> writeChunk(ByteBuffer chunk) {
    return addStep(open -> open.writeBytes(chunk));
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
    lastStep
        .transform(unused -> file)
        .onSuccess(
            open ->
                environment
                    .writeExecutor()
                    .executeBlocking(
                        () -> {
                          open.close();
                          return true;
                        },
                        false));
  }

  private Future<Void> addStep(Step step) {
    lastStep =
        lastStep.compose(
            unused ->
                environment
                    .writeExecutor()
                    .executeBlocking(
                        () -> {
                          if (aborted) {
                            throw Failures.createUnavailable("the upload was aborted");
                          }
                          try {
                            step.run(file.result());
                          } catch (IOException e) {
                            // Reports a full disk as such.
                            environment.directory().requireSpace(0);
                            throw e;
                          }
                          return true;
                        },
                        false)
                    .mapEmpty());
    return lastStep;
  }
}
