package dev.stagewrite.exchange;

import dev.stagewrite.core.storage.LocalFiles;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.engine.ScratchSpace;
import dev.stagewrite.exchange.block.BlockWriter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Collects the runs of one batch, on the heap while they are small, and merges them by partition.
 */
final class ExchangeSpool implements AutoCloseable {
  private static final int WRITE_BUFFER_BYTES = 256 << 10;

  private static final int MAPPING_BYTES = 256 << 20;

  /**
   * Slices of this mean size are uploaded from their runs. Smaller or more ones are copied first.
   */
  private static final int MINIMUM_SLICE_BYTES = 8 << 10;

  private static final int MAXIMUM_SLICE_COUNT = 50_000;

  private final ScratchSpace scratchSpace;
  private final long heapLimitBytes;
  private final List<StoredRun> runs = new ArrayList<>();
  private final List<Path> paths = new ArrayList<>();
  private final AtomicLong sizeBytes = new AtomicLong();
  private long spilledBytes;

  /** Maps the spill file, which is sparse after this buffer's position. */
  private ByteBuffer spillWindow = ByteBuffer.allocate(0);

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record StoredRun(ByteBuffer content, int[] offsets, int[] rowCounts) {
    ByteBuffer slicePartition(int partition) {
      return content.slice(offsets[partition], offsets[partition + 1] - offsets[partition]);
    }
  }

  ExchangeSpool(ScratchSpace scratchSpace, long heapLimitBytes) {
    this.scratchSpace = scratchSpace;
    this.heapLimitBytes = heapLimitBytes;
  }

  long getSizeBytes() {
    return sizeBytes.get();
  }

  void addRun(BlockWriter.Run run) {
    int length = run.offsets()[run.rowCounts().length];

    if (sizeBytes.addAndGet(length) <= heapLimitBytes) {
      runs.add(
          new StoredRun(
              ByteBuffer.wrap(Arrays.copyOf(run.bytes(), length)), run.offsets(), run.rowCounts()));
      return;
    }
    try (FileChannel channel =
        FileChannel.open(
            paths.isEmpty() ? createFile() : paths.get(0),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      if (spillWindow.remaining() < length) {
        // A process can have only about 65,000 mappings, so many runs share one.
        spillWindow =
            channel.map(
                FileChannel.MapMode.READ_ONLY, spilledBytes, Math.max(length, MAPPING_BYTES));
      }
      RangeSink.of(channel).write(spilledBytes, ByteBuffer.wrap(run.bytes(), 0, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    runs.add(
        new StoredRun(
            spillWindow.slice(spillWindow.position(), length), run.offsets(), run.rowCounts()));
    spillWindow.position(spillWindow.position() + length);
    spilledBytes += length;
  }

  private Path createFile() throws IOException {
    paths.add(scratchSpace.createInputFile());
    return paths.get(paths.size() - 1);
  }

  /** Returns one segment for each partition that has rows. */
  List<Segment> describePartitions(PartitionWindow window) {
    List<Segment> segments = new ArrayList<>();
    for (int partition = 0; partition < window.countPartitions(); partition++) {
      addSegment(segments, window.first() + partition, runs, partition);
    }
    return segments;
  }

  /** Divides the only partition into segments of at least {@code minimumBytes}, except the last. */
  List<Segment> describeSequence(long minimumBytes) {
    List<Segment> segments = new ArrayList<>();
    int start = 0;
    long length = 0;
    for (int end = 1; end <= runs.size(); end++) {
      length += runs.get(end - 1).content().capacity();
      if (length >= minimumBytes || end == runs.size()) {
        addSegment(segments, segments.size(), runs.subList(start, end), 0);
        start = end;
        length = 0;
      }
    }
    return segments;
  }

  private static void addSegment(
      List<Segment> segments, int index, List<StoredRun> sourceRuns, int partition) {
    CRC32C checksum = new CRC32C();
    long length = 0;
    long rowCount = 0;
    for (StoredRun run : sourceRuns) {
      ByteBuffer blocks = run.slicePartition(partition);
      length += blocks.remaining();
      rowCount += run.rowCounts()[partition];
      checksum.update(blocks);
    }
    if (length > 0) {
      Segment last = segments.isEmpty() ? null : segments.get(segments.size() - 1);
      segments.add(
          new Segment(
              index,
              last == null ? 0 : last.offset() + last.length(),
              length,
              rowCount,
              (int) checksum.getValue()));
    }
  }

  /**
   * Returns the blocks in partition order, and frees the runs. The result is valid until {@link
   * #close}.
   */
  Payload mergeRuns(int partitionCount) {
    Iterable<ByteBuffer> slices =
        () ->
            IntStream.range(0, partitionCount)
                .boxed()
                .flatMap(partition -> runs.stream().map(run -> run.slicePartition(partition)))
                .iterator();
    long sliceCount = (long) partitionCount * runs.size();
    try {
      if (sliceCount <= Math.min(MAXIMUM_SLICE_COUNT, sizeBytes.get() / MINIMUM_SLICE_BYTES)) {
        List<ByteBuffer> buffers = new ArrayList<>();
        slices.forEach(buffers::add);
        buffers.removeIf(buffer -> !buffer.hasRemaining());
        return Payload.of(buffers);
      }
      if (sizeBytes.get() <= heapLimitBytes) {
        ByteBuffer content = ByteBuffer.allocate(sizeBytes.intValue());
        slices.forEach(content::put);
        return Payload.of(content.array());
      }
      Path path = createFile();
      try (WritableByteChannel channel =
          Channels.newChannel(
              new BufferedOutputStream(Files.newOutputStream(path), WRITE_BUFFER_BYTES))) {
        for (ByteBuffer slice : slices) {
          channel.write(slice);
        }
      }
      deleteMappedFile(paths.remove(0));
      return Payload.ofFile(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      runs.clear();
    }
  }

  /** Deletes a file whose mapping would otherwise keep its space until it is garbage collected. */
  static void deleteMappedFile(Path path) {
    try {
      if (LocalFiles.exists(path)) {
        Files.write(path, new byte[0]);
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    runs.clear();
    paths.forEach(ExchangeSpool::deleteMappedFile);
  }
}
