package dev.stagewrite.query.output;

import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.NativeFunction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the rows of a query as Parquet files, each of which holds rows of one bucket, in order.
 */
public final class BucketEncoder {
  /** The types of which DuckDB reads back every value unchanged. */
  private static final Pattern TYPE_PATTERN =
      Pattern.compile(
          "BOOLEAN|INTEGER|BIGINT|TINYINT|SMALLINT|FLOAT|DOUBLE|DECIMAL\\([0-9, ]+\\)|VARCHAR|BLOB|UUID|DATE|TIMESTAMP( WITH TIME ZONE)?");

  private final ParquetSchema schema;
  private final List<FieldReader> readers;
  private final PageScratch scratch;
  private final LongSupplier memoryShare;
  private final ObjIntConsumer<EncodedFile> sink;
  private final @Nullable ParquetFileWriter[] openFiles;
  private long retainedBytes;

  private BucketEncoder(
      List<DuckDbType.Field> columns,
      int bucketCount,
      PageScratch scratch,
      LongSupplier memoryShare,
      ObjIntConsumer<EncodedFile> sink) {
    schema = new ParquetSchema(toSchema(columns));
    List<DuckDbType.Field> integerColumns =
        columns.stream().map(BucketEncoder::toIntegerColumn).toList();
    Schema integerSchema = toSchema(integerColumns);
    readers =
        FieldReader.matchColumns(
            new ParquetSchema(integerSchema), integerSchema.columns(), integerColumns);
    this.scratch = scratch;
    this.memoryShare = memoryShare;
    this.sink = sink;
    openFiles = new ParquetFileWriter[bucketCount];
  }

  /** Returns whether the encoder supports the types of all {@code columns}. */
  public static boolean canEncode(List<Column> columns) {
    return columns.stream().allMatch(column -> TYPE_PATTERN.matcher(column.type()).matches());
  }

  /**
   * Runs a query whose last column, which is not stored, is a row's bucket as an INTEGER.
   *
   * @param sink receives each file with its bucket; a bucket has several if the heap is too small
   */
  public static void encodeBuckets(
      ResultStream result, int bucketCount, ObjIntConsumer<EncodedFile> sink) {
    List<DuckDbType.Field> columns = result.getColumns();
    try (PageScratch scratch = PageScratch.acquireScratch()) {
      ResultWriter.runWithMemoryShare(
          memoryShare -> {
            BucketEncoder encoder =
                new BucketEncoder(
                    columns.subList(0, columns.size() - 1),
                    bucketCount,
                    scratch,
                    memoryShare,
                    sink);
            result.readChunks(encoder::writeChunk);
            encoder.finishFiles();
          });
    }
  }

  private static Schema toSchema(List<DuckDbType.Field> columns) {
    List<Types.NestedField> fields = new ArrayList<>();
    for (DuckDbType.Field column : columns) {
      fields.add(
          Types.NestedField.optional(
              fields.size() + 1,
              column.name(),
              OutputTypes.toPrimitiveType(column.name(), column.type())));
    }
    return new Schema(fields);
  }

  /** Dates and timestamps are read as integers, because their readers refuse infinite values. */
  private static DuckDbType.Field toIntegerColumn(DuckDbType.Field column) {
    String typeName = column.type().name();
    return typeName.equals("DATE") || typeName.startsWith("TIMESTAMP")
        ? new DuckDbType.Field(
            column.name(), DuckDbType.parseType(typeName.equals("DATE") ? "INTEGER" : "BIGINT"))
        : column;
  }

  private void writeChunk(IntFunction<ByteBuffer> vectors, int rowCount) {
    if (rowCount == 0) {
      return;
    }
    FieldReader.loadVectors(readers, vectors, rowCount);
    int[] buckets = new int[rowCount];
    NativeFunction.VECTOR_GET_DATA
        .callForBuffer(vectors.apply(readers.size()), (long) Integer.BYTES * rowCount)
        .asIntBuffer()
        .get(buckets);
    int[][] rowsByBucket = Partitioner.groupRows(buckets, openFiles.length, 0);
    for (int bucket = 0; bucket < openFiles.length; bucket++) {
      if (rowsByBucket[bucket].length > 0) {
        writeRows(bucket, Entries.ofRows(rowsByBucket[bucket]));
      }
    }
    if (retainedBytes > memoryShare.getAsLong()) {
      finishFiles();
    }
  }

  private void writeRows(int bucket, Entries rows) {
    ParquetFileWriter file = openFiles[bucket];
    if (file == null) {
      file =
          new ParquetFileWriter(
              schema, scratch, /* isIntermediate= */ true, /* hasDeltaEncodings= */ true);
      openFiles[bucket] = file;
    }
    retainedBytes -= file.getRetainedBytes();
    file.writeRows(readers, rows);
    retainedBytes += file.getRetainedBytes();
  }

  private void finishFiles() {
    for (int bucket = 0; bucket < openFiles.length; bucket++) {
      ParquetFileWriter file = openFiles[bucket];
      openFiles[bucket] = null;
      if (file != null) {
        sink.accept(file.finishFile(List.of()), bucket);
      }
    }
    retainedBytes = 0;
  }
}
