package dev.stagewrite.store.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stagewrite.store.disk.DamagedFileException;
import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.WireFormat;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a log before Ratis opens it, and removes an append that a crash left incomplete. Ratis
 * cannot tell the two apart: it reports a torn entry before the zero padding as corruption, and
 * truncates any segment at an entry whose damaged length exceeds the file.
 *
 * <p>A segment is a header and entries. An entry is a varint length, a {@code LogEntryProto} and a
 * CRC32C of both.
 */
final class TornLogTail {
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_)?(\\d{1,18})(?:-(\\d{1,18}))?");
  private static final byte[] SEGMENT_HEADER = "RaftLog1".getBytes(US_ASCII);
  private static final int CHECKSUM_BYTES = 4;

  /** Bounds an entry's length, term, index and payload length. Every write is larger. */
  private static final int ENTRY_HEADER_BYTES = 32;

  /** A power loss leaves each sector of an unsynced append either written or zero. */
  private static final int SECTOR_BYTES = 512;

  /** A segment's file. The end index is null for an open segment. */
  private record Segment(Path path, long startIndex, @Nullable Long endIndex) {}

  private final Path path;
  private final byte[] content;

  /** The size without trailing zeros. */
  private final int dataEnd;

  private int offset = SEGMENT_HEADER.length;

  /** The log index of the entry that {@link #findChecksumOffset} has parsed last. */
  private long entryIndex;

  private TornLogTail(Path path) throws IOException {
    this.path = path;
    byte[] stored = Files.readAllBytes(path);
    int length = stored.length;
    while (length > 0 && stored[length - 1] == 0) {
      length--;
    }
    dataEnd = length;
    content = Arrays.copyOf(stored, dataEnd + CHECKSUM_BYTES);
  }

  /**
   * Returns the index of the last entry in {@code directory} or in the snapshot, or -1. Throws if
   * the log is damaged or lacks an applied entry, and then leaves its entries unchanged.
   */
  static long recoverSegments(Path directory, long snapshotIndex, AppliedIndexFile appliedIndexFile)
      throws IOException {
    List<Segment> segments = listSegments(directory);
    List<Segment> obsolete = List.of();
    long lastIndex = -1;
    TornLogTail openSegment = null;
    for (Segment segment : segments) {
      TornLogTail file = new TornLogTail(segment.path());
      if (segment.endIndex() == null && file.dataEnd <= SEGMENT_HEADER.length) {
        // Ratis deletes an open segment without entries, wherever it is.
        file.skipIntactEntries(segment.startIndex());
        continue;
      }
      if (segment.endIndex() != null
          && segment.endIndex() <= snapshotIndex
          && !file.isIntact(segment)) {
        // Only a follower that lags could use these entries, and it can receive the snapshot.
        obsolete = segments.subList(0, segments.indexOf(segment) + 1);
        lastIndex = segment.endIndex();
        continue;
      }
      if (openSegment != null || segment.startIndex() != lastIndex + 1) {
        if (openSegment != null
            || segment.startIndex() <= lastIndex
            || segment.startIndex() > snapshotIndex + 1) {
          throw new DamagedFileException(
              "the log segment %s does not follow index %d, and the snapshot ends at index %d"
                  .formatted(segment.path(), lastIndex, snapshotIndex));
        }
        // Ratis ignores a failed deletion when it purges the log, but does not open one with a gap.
        obsolete = segments.subList(0, segments.indexOf(segment));
      }
      lastIndex = file.skipIntactEntries(segment.startIndex());
      if (segment.endIndex() == null) {
        openSegment = file;
      } else if (lastIndex != segment.endIndex()) {
        throw file.createCorruptionException();
      }
    }
    if (openSegment != null && openSegment.completeChecksum()) {
      lastIndex++;
    }
    if (openSegment != null && !openSegment.endsWithTornAppend()) {
      throw openSegment.createCorruptionException();
    }
    appliedIndexFile.requireComplete(Math.max(lastIndex, snapshotIndex));
    if (openSegment != null) {
      openSegment.truncateTail();
    }
    for (Segment segment : obsolete) {
      Files.delete(segment.path());
    }
    return Math.max(lastIndex, snapshotIndex);
  }

  /** Returns the index of the last intact entry in {@code directory}, or -1. Changes no file. */
  static long findLastIndex(Path directory) throws IOException {
    long lastIndex = -1;
    for (Segment segment :
        Files.notExists(directory) ? List.<Segment>of() : listSegments(directory)) {
      long endIndex =
          segment.endIndex() != null
              ? segment.endIndex()
              : new TornLogTail(segment.path()).skipIntactEntries(segment.startIndex());
      lastIndex = endIndex >= segment.startIndex() ? endIndex : lastIndex;
    }
    return lastIndex;
  }

  private static List<Segment> listSegments(Path directory) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path path : DurableFiles.listDirectory(directory)) {
      Matcher name = SEGMENT_NAME.matcher(String.valueOf(path.getFileName()));
      if (name.matches()) {
        Long endIndex = name.group(2) == null ? null : Long.valueOf(name.group(2));
        segments.add(new Segment(path, Long.parseLong(name.group(1)), endIndex));
      }
    }
    segments.sort(Comparator.comparingLong(Segment::startIndex));
    return segments;
  }

  private boolean isIntact(Segment closedSegment) throws IOException {
    try {
      return Objects.equals(
          closedSegment.endIndex(), skipIntactEntries(closedSegment.startIndex()));
    } catch (DamagedFileException e) {
      return false;
    }
  }

  /** Moves {@link #offset} behind the last intact entry, and returns the index of that entry. */
  private long skipIntactEntries(long startIndex) throws IOException {
    if (!isPrefixOf(SEGMENT_HEADER, 0)) {
      offset = 0;
      throw createCorruptionException();
    }
    offset = SEGMENT_HEADER.length;
    long nextIndex = startIndex;
    for (int end = findChecksumOffset(); end > 0; end = findChecksumOffset()) {
      if (end > dataEnd
          || !Arrays.equals(
              computeChecksum(end), 0, CHECKSUM_BYTES, content, end, end + CHECKSUM_BYTES)) {
        break;
      }
      if (entryIndex != nextIndex++) {
        throw createCorruptionException();
      }
      offset = end + CHECKSUM_BYTES;
    }
    return nextIndex - 1;
  }

  /** Keeps a last entry of which only the end of the checksum is missing. Returns if it did. */
  private boolean completeChecksum() throws IOException {
    int end = findChecksumOffset();
    if (end < 0
        || dataEnd <= end
        || dataEnd >= end + CHECKSUM_BYTES
        || !isPrefixOf(computeChecksum(end), end)) {
      return false;
    }
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(computeChecksum(end)), end);
    }
    offset = end + CHECKSUM_BYTES;
    return true;
  }

  /** Returns whether the entry at {@link #offset} is absent, or lacks its end or a sector. */
  private boolean endsWithTornAppend() throws IOException {
    int end = findChecksumOffset();
    if (dataEnd <= end || dataEnd - offset <= ENTRY_HEADER_BYTES) {
      return true;
    }
    int limit = Math.min(dataEnd, end > 0 ? end + CHECKSUM_BYTES : offset + ENTRY_HEADER_BYTES);
    for (int start = offset; start < limit; start = findSectorEnd(start)) {
      if (IntStream.range(start, Math.min(dataEnd, findSectorEnd(start)))
          .allMatch(index -> content[index] == 0)) {
        return true;
      }
    }
    return false;
  }

  private static int findSectorEnd(int position) {
    return (position / SECTOR_BYTES + 1) * SECTOR_BYTES;
  }

  private void truncateTail() throws IOException {
    if (offset < dataEnd) {
      try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
        channel.truncate(offset);
      }
    }
  }

  /**
   * Returns where the checksum of the entry at {@link #offset} starts, or -1 unless the entry's
   * length agrees with the length of its payload, which is the message's last field.
   */
  private int findChecksumOffset() throws IOException {
    if (offset >= dataEnd) {
      return -1;
    }
    CodedInputStream input = CodedInputStream.newInstance(content, offset, content.length - offset);
    try {
      long entryBytes = input.readRawVarint64() + input.getTotalBytesRead();
      entryIndex = 0;
      int tag = input.readTag();
      while (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
        long value = input.readRawVarint64();
        if (WireFormat.getTagFieldNumber(tag) == LogEntryProto.INDEX_FIELD_NUMBER) {
          entryIndex = value;
        }
        tag = input.readTag();
      }
      return input.readRawVarint64() + input.getTotalBytesRead() == entryBytes
              && entryBytes > 0
              && entryBytes < Integer.MAX_VALUE - CHECKSUM_BYTES - offset
          ? offset + (int) entryBytes
          : -1;
    } catch (InvalidProtocolBufferException e) {
      return -1;
    }
  }

  private byte[] computeChecksum(int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, offset, end - offset);
    return ByteBuffer.allocate(CHECKSUM_BYTES).putInt((int) checksum.getValue()).array();
  }

  /** Returns whether the data at {@code start} equals {@code expected} up to the end of either. */
  private boolean isPrefixOf(byte[] expected, int start) {
    int length = Math.min(expected.length, dataEnd - start);
    return Arrays.equals(expected, 0, length, content, start, start + length);
  }

  private IOException createCorruptionException() {
    return new DamagedFileException("the log segment " + path + " is corrupt at byte " + offset);
  }
}
