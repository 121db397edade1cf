package dev.stagewrite.spark.task;

import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructType;

/** Creates writers that only hash their rows. */
public record DigestWriterFactory(StructType schema) implements DataWriterFactory {
  @Override
  public DataWriter<InternalRow> createWriter(int partitionId, long taskId) {
    RowHasher hasher = new RowHasher(schema);
    return new DataWriter<>() {
      @Override
      public void write(InternalRow row) {
        hasher.addRow(row);
      }

      @Override
      public WriterCommitMessage commit() {
        return new TaskResult(partitionId, taskId, hasher);
      }

      @Override
      public void abort() {}

      @Override
      public void close() {}
    };
  }
}
