package dev.stagewrite.store.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.disk.DamagedFileException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TornLogTailTest {
  private static final int PADDING_BYTES = 100;
  @TempDir Path directory;
  private byte[] intact;
  private int lastEntryOffset;

  private static byte[] encodeEntry(long index, byte[] payload) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    LogEntryProto.newBuilder()
        .setTerm(1)
        .setIndex(index)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(payload)))
        .build()
        .writeDelimitedTo(output);
    CRC32C checksum = new CRC32C();
    checksum.update(output.toByteArray());
    output.write(ByteBuffer.allocate(4).putInt((int) checksum.getValue()).array());
    return output.toByteArray();
  }

  @BeforeEach
  void encodeSegment() throws IOException {
    byte[] payload = "x".repeat(130).getBytes(US_ASCII);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write("RaftLog1".getBytes(US_ASCII));
    output.write(encodeEntry(0, payload));
    lastEntryOffset = output.size();
    // A stored object may itself contain a valid entry.
    output.write(encodeEntry(1, encodeEntry(2, payload)));
    intact = output.toByteArray();
  }

  @Test
  void refusesEveryFlippedBitAndChangesNothing() throws IOException {
    for (String name : new String[] {"log_inprogress_0", "log_0-1"}) {
      Path segment = directory.resolve(name);
      for (int bit = 0; bit < intact.length * Byte.SIZE; bit++) {
        byte[] content = Arrays.copyOf(intact, intact.length + PADDING_BYTES);
        content[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        Files.write(segment, content);
        assertThatThrownBy(() -> recoverSegments(-1, -1), "%s bit=%d", name, bit)
            .hasMessageContaining(segment + " is corrupt");
        assertThat(segment).hasBinaryContent(content);
      }
      Files.delete(segment);
    }
  }

  @Test
  void recoversFromEveryTornAppend() throws IOException {
    Path segment = directory.resolve("log_inprogress_0");
    for (int length = lastEntryOffset + 1; length < intact.length; length++) {
      for (int paddingBytes : new int[] {0, intact.length - length}) {
        Files.write(segment, Arrays.copyOf(Arrays.copyOf(intact, length), length + paddingBytes));
        recoverSegments(-1, -1);
        assertThat(segment)
            .as("length=%d", length)
            .hasBinaryContent(
                length > intact.length - 4 ? intact : Arrays.copyOf(intact, lastEntryOffset));
      }
    }
  }

  private long recoverSegments(long snapshotIndex, long appliedIndex) throws IOException {
    Files.deleteIfExists(directory.resolve("applied-index"));
    try (AppliedIndexFile file = new AppliedIndexFile(directory)) {
      file.writeIndex(appliedIndex);
      return TornLogTail.recoverSegments(directory, snapshotIndex, file);
    }
  }

  private Path writeSegment(String name, long startIndex, long endIndex) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write("RaftLog1".getBytes(US_ASCII));
    for (long index = startIndex; index <= endIndex; index++) {
      output.write(encodeEntry(index, "x".repeat(2000).getBytes(US_ASCII)));
    }
    return Files.write(directory.resolve(name), output.toByteArray());
  }

  @Test
  void removesAppendWithUnwrittenSectorOnlyIfItWasNotApplied() throws IOException {
    Path segment = writeSegment("log_inprogress_0", 0, 3);
    byte[] content = Files.readAllBytes(segment);
    // Entry 2 has this sector.
    Arrays.fill(content, 9 * 512, 10 * 512, (byte) 0);
    Files.write(segment, content);
    assertThatThrownBy(() -> recoverSegments(-1, 2)).isInstanceOf(DamagedFileException.class);
    assertThat(segment).hasBinaryContent(content);
    assertThat(recoverSegments(-1, 1)).isEqualTo(1);
    assertThat(segment).hasSameBinaryContentAs(writeSegment("expected", 0, 1));
  }

  @Test
  void removesSegmentsBeforeGapOnlyIfSnapshotCoversIt() throws IOException {
    Path unpurged = writeSegment("log_0-1", 0, 1);
    writeSegment("log_inprogress_5", 5, 6);
    assertThatThrownBy(() -> recoverSegments(3, -1)).isInstanceOf(DamagedFileException.class);
    assertThat(unpurged).exists();
    assertThat(recoverSegments(4, -1)).isEqualTo(6);
    assertThat(unpurged).doesNotExist();
  }

  @Test
  void removesDamagedSegmentOnlyIfSnapshotCoversIt() throws IOException {
    Path earlier = writeSegment("log_0-1", 0, 1);
    Path damaged = writeSegment("log_2-4", 2, 3);
    writeSegment("log_inprogress_5", 5, 6);
    assertThatThrownBy(() -> recoverSegments(3, -1)).isInstanceOf(DamagedFileException.class);
    assertThat(damaged).exists();
    assertThat(recoverSegments(4, 6)).isEqualTo(6);
    assertThat(earlier).doesNotExist();
    assertThat(damaged).doesNotExist();
  }

  @Test
  void refusesSegmentWithEntriesOfAnother() throws IOException {
    writeSegment("log_0-1", 2, 3);
    assertThatThrownBy(() -> recoverSegments(-1, -1)).isInstanceOf(DamagedFileException.class);
  }

  @Test
  void restoresBackupUnlessLogHasGrown(@TempDir Path replicaDirectory) throws IOException {
    LogBackup backup = new LogBackup(replicaDirectory, directory);
    Path segment = writeSegment("log_inprogress_0", 0, 3);
    for (int lastIndex = 2; lastIndex <= 4; lastIndex++) {
      backup.createBackup();
      Files.delete(segment);
      writeSegment("log_inprogress_0", 0, lastIndex);
      backup.restoreLog();
      assertThat(recoverSegments(-1, -1)).isEqualTo(Math.max(3, lastIndex));
    }
  }

  @Test
  void refusesTruncatedClosedSegment() throws IOException {
    Files.write(directory.resolve("log_0-1"), Arrays.copyOf(intact, lastEntryOffset));
    assertThatThrownBy(() -> recoverSegments(-1, -1))
        .hasMessageContaining("is corrupt at byte " + lastEntryOffset);
  }
}
