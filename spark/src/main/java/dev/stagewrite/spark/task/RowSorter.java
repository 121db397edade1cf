package dev.stagewrite.spark.task;

import java.io.IOException;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.collection.unsafe.sort.PrefixComparators;
import org.apache.spark.util.collection.unsafe.sort.RecordComparator;
import org.apache.spark.util.collection.unsafe.sort.UnsafeExternalSorter;
import org.apache.spark.util.collection.unsafe.sort.UnsafeSorterIterator;

/**
 * Groups rows by partition index in Spark's execution memory. Spark spills it, and frees it when
 * the task ends.
 */
final class RowSorter {
  private static final int INITIAL_CAPACITY = 4096;

  /** The low part of a sort prefix is the row's position, since spill files merge unstably. */
  private static final long POSITION_LIMIT = 1L << 40;

  private final int columnCount;
  private final UnsafeProjection projection;
  private final UnsafeExternalSorter sorter;
  private long rowCount;

  /** Receives a row that is valid only during the call. */
  interface RowConsumer {
    void acceptRow(int partitionIndex, InternalRow row) throws IOException;
  }

  /** The sort prefix is the whole key, so rows with equal prefixes are equal. */
  private static final class EqualRecords extends RecordComparator {
    @Override
    public int compare(
        Object left,
        long leftOffset,
        int leftLength,
        Object right,
        long rightOffset,
        int rightLength) {
      return 0;
    }
  }

  RowSorter(StructType schema) {
    TaskContext context = TaskContext.get();
    SparkEnv environment = SparkEnv.get();
    columnCount = schema.size();
    projection = UnsafeProjection.create(schema);
    sorter =
        UnsafeExternalSorter.create(
            context.taskMemoryManager(),
            environment.blockManager(),
            environment.serializerManager(),
            context,
            EqualRecords::new,
            PrefixComparators.LONG,
            INITIAL_CAPACITY,
            context.taskMemoryManager().pageSizeBytes(),
            Integer.MAX_VALUE,
            Long.MAX_VALUE,
            /* canUseRadixSort= */ true);
  }

  void insertRow(int partitionIndex, InternalRow row) throws IOException {
    UnsafeRow record = row instanceof UnsafeRow unsafeRow ? unsafeRow : projection.apply(row);
    sorter.insertRecord(
        record.getBaseObject(),
        record.getBaseOffset(),
        record.getSizeInBytes(),
        Math.multiplyExact(partitionIndex, POSITION_LIMIT) + rowCount++,
        /* prefixIsNull= */ false);
  }

  void forEachRow(RowConsumer consumer) throws IOException {
    UnsafeRow row = new UnsafeRow(columnCount);
    UnsafeSorterIterator records = sorter.getSortedIterator();
    while (records.hasNext()) {
      records.loadNext();
      row.pointTo(records.getBaseObject(), records.getBaseOffset(), records.getRecordLength());
      consumer.acceptRow((int) (records.getKeyPrefix() / POSITION_LIMIT), row);
    }
  }
}
