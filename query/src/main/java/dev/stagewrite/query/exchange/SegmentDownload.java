package dev.stagewrite.query.exchange;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.query.input.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.CRC32C;

/** Receives one segment in a local file. */
final class SegmentDownload {
  private final Segments.Range range;
  private final Path path;
  private final CRC32C checksum = new CRC32C();
  private long receivedBytes;

  private SegmentDownload(Segments.Range range, Path directory) {
    this.range = range;
    path = directory.resolve(range.offset() + "-" + range.location().getName());
  }

  /**
   * Reads adjoining segments of one object in one request, and returns a verified file for each.
   */
  static List<InputFile> fetchSegments(
      ObjectStore store, List<Segments.Range> ranges, Path directory) {
    List<SegmentDownload> downloads =
        ranges.stream().map(range -> new SegmentDownload(range, directory)).toList();
    store.readRange(
        ranges.get(0).location(),
        null,
        ranges.get(0).offset(),
        ranges.stream().mapToLong(Segments.Range::length).sum(),
        (position, data) -> {
          for (SegmentDownload download : downloads) {
            download.appendBytes(position, data);
          }
          data.position(data.limit());
        });
    return downloads.stream().map(SegmentDownload::verifyFile).toList();
  }

  /**
   * Stores the part of {@code data} that belongs to this segment and that no earlier try has
   * delivered.
   */
  private void appendBytes(long position, ByteBuffer data) throws IOException {
    long start = range.offset() + receivedBytes - position;
    long end = Math.min(data.remaining(), range.offset() + range.length() - position);
    if (start < 0 || start >= end) {
      return;
    }
    ByteBuffer bytes = data.slice(data.position() + (int) start, (int) (end - start));
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      RangeSink.of(channel).write(receivedBytes, bytes.duplicate());
    }
    checksum.update(bytes);
    receivedBytes += end - start;
  }

  private InputFile verifyFile() {
    if ((int) checksum.getValue() != range.crc32c()) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Exchange object %s is corrupt: the %d bytes at offset %d do not have the recorded CRC32C",
          range.location(),
          range.length(),
          range.offset());
    }
    return new InputFile(Location.of(path), range.length(), null);
  }
}
