package dev.stagewrite.benchmarks.protocol;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/** Jobs of one small file for each batch, with random statistics for 14 columns. */
public final class SyntheticJob {
  public static final int FILE_SIZE_BYTES = 16;
  public static final long FILE_ROW_COUNT = 1_376_000;
  public static final int PARTITION_COUNT = 30;
  public static final Location LOCATION = Location.parse("s3://warehouse/invoice_lines");

  /** Even columns are long, and odd columns are strings. */
  public static final Schema SCHEMA =
      new Schema(
          IntStream.range(0, 14)
              .mapToObj(
                  index ->
                      Types.NestedField.optional(
                          index + 1,
                          "column_" + index,
                          index % 2 == 0 ? Types.LongType.get() : Types.StringType.get()))
              .toList());

  private SyntheticJob() {}

  /** Opens an overwrite, which is partitioned by {@code column_0} if {@code isPartitioned}. */
  public static Job openJob(JobOpener opener, String jobId, int batchCount, boolean isPartitioned) {
    return requireNonNull(
        opener
            .openJob(
                jobId,
                Map.of(),
                head ->
                    JobDefinition.of(
                        WriteMode.OVERWRITE,
                        SchemaAssigner.assignDefinition(
                            SCHEMA,
                            isPartitioned ? List.of("column_0") : List.of(),
                            WriteMode.OVERWRITE,
                            head),
                        batchCount))
            .job());
  }

  /**
   * Returns the metrics of a batch's file. Partitions are assigned at random, which is the worst
   * case for pruning.
   */
  public static FileMetrics createMetrics(int batchIndex, boolean isPartitioned) {
    return createMetrics(batchIndex, isPartitioned, PARTITION_COUNT);
  }

  private static FileMetrics createMetrics(
      int batchIndex, boolean isPartitioned, int partitionCount) {
    SplittableRandom random = new SplittableRandom(batchIndex);
    ByteBuffer partition =
        Conversions.toByteBuffer(Types.LongType.get(), random.nextLong(partitionCount));
    IntFunction<ByteBuffer> createBound =
        fieldId ->
            fieldId == 1
                ? partition
                : Conversions.toByteBuffer(
                    SCHEMA.findType(fieldId),
                    fieldId % 2 == 1
                        ? (Object) random.nextLong(1L << 32)
                        : "PG-" + random.nextInt(1_000_000));
    List<FileMetrics.Column> columns =
        IntStream.rangeClosed(1, SCHEMA.columns().size())
            .mapToObj(
                fieldId ->
                    new FileMetrics.Column(
                        fieldId,
                        random.nextLong(2_000_000, 3_000_000),
                        FILE_ROW_COUNT,
                        random.nextLong(100),
                        null,
                        createBound.apply(fieldId),
                        createBound.apply(fieldId)))
            .toList();
    return new FileMetrics(
        FILE_ROW_COUNT, isPartitioned ? List.of(partition) : List.of(), columns, List.of(4L));
  }

  /** Returns a batch's record without writing it or its file. */
  public static Fragment createFragment(Job job, int batchIndex) {
    return createFragment(job, batchIndex, PARTITION_COUNT);
  }

  /** As above, for a job with {@code partitionCount} partitions. */
  public static Fragment createFragment(Job job, int batchIndex, int partitionCount) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String attemptId = new UUID(random.nextLong(), random.nextLong()).toString();
    Location location = job.getStageLayout(0).getFile(batchIndex, attemptId, 0);
    return new Fragment(
        batchIndex,
        job.getGeneration(0),
        null,
        attemptId,
        List.of(
            new StagedFile(
                location,
                FILE_SIZE_BYTES,
                random.nextInt(),
                createMetrics(batchIndex, job.getSpec().isPartitioned(), partitionCount))),
        null);
  }

  /** Writes a batch's file and record, and returns the record that won. */
  public static Fragment stageBatch(Job job, int batchIndex) {
    Attempt attempt = job.startAttempt(batchIndex);
    attempt.writeFile(Payload.of(new byte[FILE_SIZE_BYTES]), createMetrics(batchIndex, false));
    return attempt.stageFragment().orElseThrow();
  }

  /** Reads the current version's manifests, and fails unless they hold one file of each batch. */
  public static void checkTable(Table table, int batchCount) {
    BitSet indexes = new BitSet();
    table
        .getEnvironment()
        .parallelism()
        .limitTo(8)
        .forEach(
            SnapshotFiles.readManifestList(table.getStore(), table.loadHead().getSnapshot(null)),
            manifest ->
                SnapshotFiles.forEachLiveLocation(
                    manifest,
                    table.getStore().readObject(manifest.location()),
                    location -> {
                      String name = new Location(location).getName();
                      int index = Integer.parseInt(name.substring(0, name.indexOf('-')));
                      synchronized (indexes) {
                        checkCount("entries of batch " + index, indexes.get(index) ? 2 : 1, 1);
                        indexes.set(index);
                      }
                    }));
    checkCount("published batches", indexes.cardinality(), batchCount);
  }

  /** Fails unless {@code count} is the expected one. */
  public static void checkCount(String name, long count, long expectedCount) {
    if (count != expectedCount) {
      throw new IllegalStateException(name + ": " + count + "; expected " + expectedCount);
    }
  }
}
