package dev.stagewrite.systemtests.promises;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The rows of a job's input files. The last three files repeat earlier ones byte for byte. */
enum Dataset {
  /** The output of the first file exceeds 64 KiB, above which the store replicates a body file. */
  SMALL(9, 6000, 16, 100, 16),

  /**
   * A job has more than one range of 1,000 batches. The first file is a multipart upload of three
   * parts, and its output is about 8 MB.
   */
  LARGE(1100, 10_000, 1000, 100, 16),

  /**
   * A job is short, and a projection's files have 2.5 to 10 MB. The store writes data files of 2
   * MiB or more with direct I/O, in chunks of 4 MiB.
   */
  WIDE(3, 6000, 2000, 3000, 1000),

  /** Each file's exchange object exceeds 256 KiB, above which its only copy is on its worker. */
  EXCHANGE(6, 6000, 400, 3000, 200);

  static final int ROWS_PER_ROW_GROUP = 2048;

  @SuppressWarnings("ImmutableEnumChecker") // The lists are unmodifiable.
  private final List<List<InputRow>> files;

  Dataset(
      int distinctFileCount,
      int firstRowCount,
      int firstPayloadBytes,
      int otherRowCount,
      int otherPayloadBytes) {
    files =
        IntStream.concat(IntStream.range(0, distinctFileCount), IntStream.of(1, 1, 2))
            .mapToObj(
                index ->
                    index == 0
                        ? generateFile(index, firstRowCount, firstPayloadBytes)
                        : generateFile(index, otherRowCount, otherPayloadBytes))
            .toList();
  }

  private static List<InputRow> generateFile(long fileIndex, int rowCount, int payloadBytes) {
    return LongStream.range(0, rowCount)
        .mapToObj(
            rowIndex ->
                InputRow.generateRow(fileIndex * InputRow.IDS_PER_FILE + rowIndex, payloadBytes))
        .toList();
  }

  /** Returns about the size of the largest row group. */
  long estimateRowGroupBytes() {
    return (long) ROWS_PER_ROW_GROUP * files.get(0).get(0).payload().length();
  }

  List<List<InputRow>> getFiles() {
    return files;
  }
}
