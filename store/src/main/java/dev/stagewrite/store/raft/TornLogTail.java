package dev.stagewrite.store.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.WireFormat;

/**
 * Verifies the log of a single node, and removes an append that a crash left incomplete. Ratis
 * cannot tell the two apart: it reports a torn entry before the zero padding as corruption, and
 * truncates any segment at an entry whose damaged length exceeds the file.
 *
 * <p>A segment is a header and entries. An entry is a varint length, a {@code LogEntryProto} and a
 * CRC32C of both.
 */
final class TornLogTail {
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_\\d+|(\\d{1,18})-(\\d{1,18}))");
  private static final byte[] SEGMENT_HEADER = "RaftLog1".getBytes(US_ASCII);
  private static final int CHECKSUM_BYTES = 4;

  /** Bounds an entry's length, term, index and payload length. Every write is larger. */
  private static final int ENTRY_HEADER_BYTES = 32;

  private final Path path;
  private final byte[] content;

  /** The size without trailing zeros. */
  private final int dataEnd;

  private int offset = SEGMENT_HEADER.length;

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

  /** Throws if a segment in {@code directory} is corrupt, and leaves that segment unchanged. */
  static void recoverSegments(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      return;
    }
    for (Path path : DurableFiles.listDirectory(directory)) {
      Matcher name = SEGMENT_NAME.matcher(String.valueOf(path.getFileName()));
      if (!name.matches()) {
        continue;
      }
      TornLogTail segment = new TornLogTail(path);
      long entryCount = segment.skipIntactEntries();
      if (name.group(1) == null) {
        segment.repairTail();
      } else if (entryCount != Long.parseLong(name.group(2)) - Long.parseLong(name.group(1)) + 1) {
        throw segment.createCorruptionException();
      }
    }
  }

  /** Moves {@link #offset} behind the last intact entry, and returns the entry count. */
  private long skipIntactEntries() throws IOException {
    if (!isPrefixOf(SEGMENT_HEADER, 0)) {
      offset = 0;
      throw createCorruptionException();
    }
    long entryCount = 0;
    for (int end = findChecksumOffset(); end > 0; end = findChecksumOffset()) {
      if (end > dataEnd
          || !Arrays.equals(
              computeChecksum(end), 0, CHECKSUM_BYTES, content, end, end + CHECKSUM_BYTES)) {
        break;
      }
      offset = end + CHECKSUM_BYTES;
      entryCount++;
    }
    return entryCount;
  }

  private void repairTail() throws IOException {
    if (offset >= dataEnd) {
      return;
    }
    int end = findChecksumOffset();
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      if (dataEnd <= end || dataEnd - offset <= ENTRY_HEADER_BYTES) {
        channel.truncate(offset);
      } else if (end > 0
          && dataEnd < end + CHECKSUM_BYTES
          && isPrefixOf(computeChecksum(end), end)) {
        // Only the end of the checksum is missing, so the entry is kept.
        channel.write(ByteBuffer.wrap(computeChecksum(end)), end);
      } else {
        throw createCorruptionException();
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
      int tag = input.readTag();
      while (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
        input.readRawVarint64();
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
    return new IOException("the log segment " + path + " is corrupt at byte " + offset);
  }
}
