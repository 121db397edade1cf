package dev.stagewrite.spark;

import dev.stagewrite.spark.task.DigestWriterFactory;
import java.time.Instant;
import java.util.function.Consumer;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;

/** A sink that stores nothing, and passes the digest of its rows to {@code onDigest}. */
record DigestWrite(Instant queryTime, Consumer<ContentDigest> onDigest) implements BatchWrite {
  @Override
  public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
    return new DigestWriterFactory(RunningQuery.getPhysicalPlan().schema());
  }

  @Override
  public boolean useCommitCoordinator() {
    return false;
  }

  @Override
  public void commit(WriterCommitMessage[] messages) {
    onDigest.accept(ContentDigest.ofTasks(messages, queryTime));
  }

  @Override
  public void abort(WriterCommitMessage[] messages) {}
}
