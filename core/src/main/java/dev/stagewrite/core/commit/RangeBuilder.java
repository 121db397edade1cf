package dev.stagewrite.core.commit;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ManifestDescriptor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Comparators;
import org.jspecify.annotations.Nullable;

/**
 * Turns the fragments of one range into manifests. It sends no request. Thread-safe.
 *
 * <p>Unpartitioned files are encoded as they arrive, so that little work follows the last one.
 * Partitioned files are buffered and sorted, so that each manifest covers few partitions.
 */
final class RangeBuilder {
  /** The entries in a full manifest. journal/manifest-size.md has the measurements. */
  private static final int MAXIMUM_ENTRY_COUNT = 5000;

  /** A manifest with this many entries ends at the next partition boundary. */
  private static final int MINIMUM_ENTRY_COUNT = 250;

  // Estimates of heap use, for each file and for each column's statistics.
  private static final int BUFFERED_FILE_BYTES = 1000;
  private static final int BUFFERED_COLUMN_BYTES = 150;
  private static final int ENCODED_FILE_BYTES = 200;
  private static final int ENCODED_COLUMN_BYTES = 30;
  private static final int ENCODER_BYTES = 200_000;

  private record Entry(DataFile file, int crc32c) {}

  private final Job job;
  private final BatchRange range;
  private final BitSet addedOffsets = new BitSet();
  private final List<Entry> unsortedEntries = new ArrayList<>();
  private final List<ManifestDescriptor> manifests = new ArrayList<>();
  private final Set<List<@Nullable ByteBuffer>> partitions = new LinkedHashSet<>();
  private final List<Fragment.RemovedFile> removedFiles = new ArrayList<>();
  private final Map<Location, byte[]> unwrittenFiles;
  private final AtomicLong jobBufferedBytes;
  private @Nullable ManifestEncoder encoder;
  private StagedTotals totals = StagedTotals.ZERO;
  private volatile long bufferedBytes;

  /** A failed encoding may have taken some of its entries, so no later call may succeed. */
  private @Nullable Throwable encodingFailure;

  /**
   * Creates the builder of {@code range}.
   *
   * @param unwrittenFiles receives the encoded files; must be thread-safe
   * @param jobBufferedBytes the sum of {@link #getBufferedBytes} over the job's builders
   */
  RangeBuilder(
      Job job,
      BatchRange range,
      Map<Location, byte[]> unwrittenFiles,
      AtomicLong jobBufferedBytes) {
    this.job = job;
    this.range = range;
    this.unwrittenFiles = unwrittenFiles;
    this.jobBufferedBytes = jobBufferedBytes;
  }

  /** Adds a fragment unless its batch was added before, and returns whether it did. */
  synchronized boolean addFragment(Fragment fragment) {
    checkEncoding();
    int offset = fragment.batchIndex() - range.firstBatchIndex();
    if (addedOffsets.get(offset)) {
      return false;
    }
    if (job.getPlan().isPublished(fragment.batchIndex())) {
      // Converted first, so that an invalid file leaves the range unchanged.
      List<Entry> entries =
          fragment.files().stream()
              .map(file -> new Entry(file.toDataFile(job.getSpec()), file.crc32c()))
              .toList();
      long columnCount =
          fragment.files().stream().mapToLong(file -> file.metrics().columns().size()).sum();
      if (job.getSpec().isPartitioned()) {
        unsortedEntries.addAll(entries);
        addBufferedBytes(
            (long) entries.size() * BUFFERED_FILE_BYTES + columnCount * BUFFERED_COLUMN_BYTES);
      } else {
        runEncoding(() -> entries.forEach(this::encodeEntry));
        addBufferedBytes(
            (long) entries.size() * ENCODED_FILE_BYTES + columnCount * ENCODED_COLUMN_BYTES);
      }
    }
    removedFiles.addAll(fragment.removedFiles());
    addedOffsets.set(offset);
    totals = totals.addTotals(StagedTotals.of(job.getPlan(), fragment));
    return true;
  }

  /** Returns the range's record if every batch was added. */
  synchronized Optional<RangeRecord> finishIfComplete() {
    if (totals.batchCount() < range.countBatches()) {
      return Optional.empty();
    }
    flushEntries();
    return Optional.of(
        new RangeRecord(
            List.copyOf(manifests),
            totals,
            List.copyOf(partitions),
            removedFiles.stream()
                .sorted(Comparator.comparing(Fragment.RemovedFile::location))
                .toList()));
  }

  /** Finishes manifests for all buffered entries. */
  synchronized void flushEntries() {
    runEncoding(
        () -> {
          if (!unsortedEntries.isEmpty()) {
            encodeInPartitionOrder();
          }
          finishManifest();
        });
    addBufferedBytes(-bufferedBytes);
  }

  /** Returns an estimate of the heap that {@link #flushEntries} would release. */
  long getBufferedBytes() {
    return bufferedBytes;
  }

  private void runEncoding(Runnable encoding) {
    checkEncoding();
    try {
      encoding.run();
    } catch (RuntimeException | Error e) {
      encodingFailure = e;
    }
    checkEncoding();
  }

  private void checkEncoding() {
    if (encodingFailure != null) {
      throw new StagewriteException(
          StagewriteException.getCodeOf(encodingFailure),
          "Cannot encode a manifest of job '"
              + job.getId()
              + "': "
              + StagewriteException.describeFailure(encodingFailure),
          encodingFailure);
    }
  }

  private void encodeInPartitionOrder() {
    Comparator<StructLike> order = Comparators.forType(job.getSpec().partitionType());
    unsortedEntries.sort(Comparator.comparing(entry -> entry.file().partition(), order));
    StructLike previous = null;
    for (Entry entry : unsortedEntries) {
      StructLike partition = entry.file().partition();
      if (previous == null || order.compare(previous, partition) != 0) {
        if (encoder != null && encoder.getEntryCount() >= MINIMUM_ENTRY_COUNT) {
          finishManifest();
        }
        if (job.getPlan().mode() == WriteMode.OVERWRITE_PARTITIONS) {
          partitions.add(PartitionReplacer.encodePartition(job.getSpec(), partition));
        }
      }
      previous = partition;
      encodeEntry(entry);
    }
    unsortedEntries.clear();
  }

  private void encodeEntry(Entry entry) {
    if (encoder == null) {
      encoder = new ManifestEncoder(job, job.getSpec(), null);
      addBufferedBytes(ENCODER_BYTES);
    }
    encoder.addFile(entry.file(), entry.crc32c());
    if (encoder.getEntryCount() == MAXIMUM_ENTRY_COUNT) {
      finishManifest();
    }
  }

  private void finishManifest() {
    if (encoder != null) {
      manifests.add(encoder.finishManifest(unwrittenFiles));
      encoder = null;
    }
  }

  private synchronized void addBufferedBytes(long byteCount) {
    bufferedBytes += byteCount;
    jobBufferedBytes.addAndGet(byteCount);
  }
}
