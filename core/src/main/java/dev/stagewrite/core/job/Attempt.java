package dev.stagewrite.core.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.core.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.jspecify.annotations.Nullable;

/**
 * One execution of one batch. It writes files under keys of its own, then offers them as the
 * batch's fragment. It deletes nothing, so abandoning it at any point is safe. Files may be written
 * concurrently.
 */
public final class Attempt {
  private static final int KEY_CANDIDATE_LIMIT = 4096;

  private final Job job;
  private final int batchIndex;
  private final StageLayout layout;
  private final @Nullable String generation;
  private final String id;
  private final AtomicInteger startedFileCount = new AtomicInteger();
  private final Queue<StagedFile> files = new ConcurrentLinkedQueue<>();
  private final Queue<Fragment.RemovedFile> removedFiles = new ConcurrentLinkedQueue<>();
  private final AtomicInteger nextFileNumber = new AtomicInteger();
  private volatile boolean isSealed;
  private volatile boolean isRepetition;

  Attempt(Job job, int batchIndex, @Nullable String generation) {
    this.job = job;
    this.batchIndex = batchIndex;
    this.layout = job.getStageLayout(job.getPlan().getStageIndex(batchIndex));
    this.generation = generation;
    this.id = job.getTable().getEnvironment().generateUuid();
  }

  /**
   * Tells that the batch may have had an earlier attempt. A slow store node may have delayed that
   * one, so this attempt's keys do not choose the same nodes.
   */
  public void markAsRepetition() {
    isRepetition = true;
  }

  public String getId() {
    return id;
  }

  public int getBatchIndex() {
    return batchIndex;
  }

  /** Uploads one Parquet file. After a failure the attempt can no longer be staged. */
  public StagedFile writeFile(Payload payload, FileMetrics metrics) {
    if (writesExchangeData()) {
      return writeExchangeFile(payload, metrics, false);
    }
    Location location = createKey(startFile(), "", payload.getSizeBytes());
    boolean isDataFile = layout.isPublished();
    if (metrics.partition().size() != job.getSpec().fields().size() && isDataFile) {
      throw StagewriteException.ofInvalidInput(
          "A file of batch %d has %d partition values; expected %d",
          batchIndex, metrics.partition().size(), job.getSpec().fields().size());
    }
    StagedFile file =
        new StagedFile(location, payload.getSizeBytes(), payload.getCrc32c(), metrics);
    if (isDataFile && job.getSpec().isPartitioned()) {
      // Fails on malformed partition values now; in the immutable record they would block the
      // commit.
      file.toDataFile(job.getSpec());
    }
    // An intermediate file is read by the next stage, but a data file only after the commit.
    job.getTable()
        .getStore()
        .putObject(location, isDataFile ? payload.withCacheBypass() : payload, WriteCondition.NONE);
    files.add(file);
    return file;
  }

  /**
   * Writes an exchange object that may have a single copy. Running the batch again must reproduce
   * its rows (rule 15).
   */
  public StagedFile writeReproducibleFile(Payload payload, FileMetrics metrics) {
    return writesExchangeData()
        ? writeExchangeFile(payload, metrics, true)
        : writeFile(payload, metrics);
  }

  /**
   * Writes the object of a merge batch, which survives the loss of any workers and one store node
   * (rule 30).
   */
  public StagedFile writeMergedFile(Payload payload, FileMetrics metrics) {
    int fileIndex = startFile();
    Table table = job.getTable();
    Location location =
        table
            .getEnvironment()
            .exchange()
            .writeCopyPair(
                table.getStore(),
                table.getEnvironment().parallelism(),
                job.getExchangeOwner(layout.stageIndex()),
                suffix -> createKey(fileIndex, suffix, 0),
                payload)
            .orElseGet(() -> writeExchangeObject(fileIndex, payload, false));
    return addFile(location, payload, metrics);
  }

  private boolean writesExchangeData() {
    return !layout.isPublished() && layout.generation() != 0;
  }

  private StagedFile writeExchangeFile(
      Payload payload, FileMetrics metrics, boolean isReproducible) {
    return addFile(writeExchangeObject(startFile(), payload, isReproducible), payload, metrics);
  }

  private Location writeExchangeObject(int fileIndex, Payload payload, boolean isReproducible) {
    Table table = job.getTable();
    return table
        .getEnvironment()
        .exchange()
        .writeObject(
            table.getStore(),
            job.getExchangeOwner(layout.stageIndex()),
            (suffix, storedBytes) -> createKey(fileIndex, suffix, storedBytes),
            payload,
            isReproducible,
            job.getKnownBatchCount(layout.stageIndex()).orElse(0));
  }

  private StagedFile addFile(Location location, Payload payload, FileMetrics metrics) {
    StagedFile file =
        new StagedFile(location, payload.getSizeBytes(), payload.getCrc32c(), metrics);
    files.add(file);
    return file;
  }

  private int startFile() {
    int fileIndex = startedFileCount.getAndIncrement();
    if (isSealed) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Cannot write a file: the attempt of batch %d was already staged",
          batchIndex);
    }
    return fileIndex;
  }

  /** Returns an unused key for an object of which the store will receive {@code storedBytes}. */
  private Location createKey(int fileIndex, String suffix, long storedBytes) {
    Supplier<Location> keys =
        () ->
            new Location(layout.getFile(batchIndex, id, nextFileNumber.getAndIncrement()) + suffix);
    return storedBytes == 0
        ? keys.get()
        : job.getTable()
            .getStore()
            .selectLocation(findBalancedKey(fileIndex, keys), keys, storedBytes);
  }

  /** Skips {@code keys} until one gives the store's nodes an even share of the job's files. */
  private Location findBalancedKey(int fileIndex, Supplier<Location> keys) {
    long ordinal = (long) job.getId().hashCode() + batchIndex + fileIndex;
    for (int candidateCount = 1; ; candidateCount++) {
      Location key = keys.get();
      if (isRepetition
          || candidateCount == KEY_CANDIDATE_LIMIT
          || job.getTable().getStore().isBalancedLocation(key, ordinal)) {
        return key;
      }
    }
  }

  /**
   * Makes the commit remove a file of the base version. The job must write that file's other rows
   * again. Several batches may name one file.
   *
   * @param matchedRowCount the rows of the file that the job deletes or replaces, without those
   *     that another batch counts
   */
  public void removeFile(Location location, long matchedRowCount) {
    removeRows(new Fragment.RemovedFile(location, matchedRowCount, null));
  }

  /**
   * Uploads {@code bitmapsByPath} as one Puffin file. A published batch of a catalog table writes
   * one for each vector, because Iceberg's expiry deletes a file of which an engine has replaced
   * any vector. The commit publishes only the vectors that are passed to {@link #removeRows}.
   */
  public Map<String, DeletionVector> writeVectors(Map<String, PositionDeleteIndex> bitmapsByPath) {
    if (bitmapsByPath.isEmpty()) {
      return Map.of();
    }
    if (!job.getTable().isInCatalog() || !job.getPlan().isPublished(batchIndex)) {
      return writePuffinFile(bitmapsByPath);
    }
    Map<String, DeletionVector> vectors = new ConcurrentHashMap<>();
    job.getTable()
        .getEnvironment()
        .parallelism()
        .forEach(
            List.copyOf(bitmapsByPath.entrySet()),
            bitmap -> vectors.putAll(writePuffinFile(Map.ofEntries(bitmap))));
    return vectors;
  }

  private Map<String, DeletionVector> writePuffinFile(
      Map<String, PositionDeleteIndex> bitmapsByPath) {
    Location location = layout.getVectorFile(batchIndex, id, nextFileNumber.getAndIncrement());
    DeletionVector.EncodedFile file = DeletionVector.encodeFile(location, bitmapsByPath);
    job.getTable().getStore().putObject(location, file.payload(), WriteCondition.NONE);
    return file.vectors();
  }

  /** Makes the commit remove rows of a file. Only one batch may name a file that gets a vector. */
  public void removeRows(Fragment.RemovedFile file) {
    if (isSealed || !job.getPlan().mode().isRewrite()) {
      throw StagewriteException.ofInvalidInput(
          "Batch %d cannot remove %s: %s",
          batchIndex,
          file.location(),
          isSealed
              ? "its attempt was already staged"
              : "its job has mode=" + job.getPlan().mode().getOptionValue());
    }
    removedFiles.add(file);
  }

  /** Stages the written files, as {@link #stageFragment(JsonNode)} does. */
  public Optional<Fragment> stageFragment() {
    return stageFragment(null);
  }

  /**
   * Creates the batch's record unless one exists, and returns the record that won. Returns empty if
   * the job has ended and its records were deleted. Idempotent.
   */
  public Optional<Fragment> stageFragment(@Nullable JsonNode producer) {
    isSealed = true;
    List<StagedFile> writtenFiles = List.copyOf(files);
    if (writtenFiles.size() != startedFileCount.get()) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Cannot stage batch %d: %d of its %d files were written",
          batchIndex,
          writtenFiles.size(),
          startedFileCount.get());
    }
    Fragment fragment =
        new Fragment(
            batchIndex,
            layout.generation(),
            generation,
            id,
            writtenFiles,
            producer,
            List.copyOf(removedFiles));
    return Fragment.FORMAT.createRecord(
            job.getTable().getStore(), layout.getFragmentRecord(batchIndex, generation), fragment)
        ? Optional.of(fragment)
        : job.findFragment(batchIndex, generation);
  }
}
