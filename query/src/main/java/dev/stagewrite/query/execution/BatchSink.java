package dev.stagewrite.query.execution;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** Receives the result of one attempt. */
interface BatchSink extends AutoCloseable {
  /** Runs the stage's SQL, and encodes its rows. */
  void computeOutput(BatchQuery query);

  /** Returns the size of the encoded rows. Any thread may call it. */
  long getSizeBytes();

  /** Uploads the remaining files, and returns the {@code producer} of the batch's record. */
  @Nullable JsonNode uploadFiles();

  @Override
  void close();
}
