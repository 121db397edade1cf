package dev.stagewrite.query.input;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Divides the files of an input into batches. Every row group belongs to exactly one batch. */
public final class InputSplitter {
  /** A file costs at least one request, so a batch of tiny files is limited by their count too. */
  static final int MAXIMUM_BATCH_FILE_COUNT = 1000;

  private InputSplitter() {}

  /**
   * Splits large files at row groups and combines small ones, in order. A {@code batchSizeBytes} of
   * 0 gives one batch for each file. No files give one empty batch.
   */
  public static List<List<InputFile>> splitFiles(List<InputFile> files, long batchSizeBytes) {
    return combineFiles(
        batchSizeBytes == 0
            ? files
            : files.stream().flatMap(file -> splitFile(file, batchSizeBytes).stream()).toList(),
        batchSizeBytes);
  }

  /** Combines small files as {@link #splitFiles} does, and splits none. */
  public static List<List<InputFile>> combineFiles(List<InputFile> files, long batchSizeBytes) {
    List<List<InputFile>> batches = new ArrayList<>();
    List<InputFile> batch = new ArrayList<>();
    long sizeBytes = 0;
    for (InputFile file : files) {
      if (!batch.isEmpty()
          && (sizeBytes + file.getReadSizeBytes() > batchSizeBytes
              || batch.size() == MAXIMUM_BATCH_FILE_COUNT)) {
        batches.add(batch);
        batch = new ArrayList<>(1);
        sizeBytes = 0;
      }
      batch.add(file);
      sizeBytes += file.getReadSizeBytes();
    }
    batches.add(batch);
    return batches;
  }

  /**
   * Cuts a file into adjoining byte ranges, so that wrong offsets could cost balance but never a
   * row.
   */
  private static List<InputFile> splitFile(InputFile file, long batchSizeBytes) {
    long sizeBytes = file.getReadSizeBytes();
    long partCount = Math.round((double) sizeBytes / batchSizeBytes);
    if (partCount < 2 || file.rowGroupOffsets().size() == 1) {
      return List.of(file);
    }
    // All offsets below are relative to the start of the file's byte range.
    long baseOffset = file.byteRange() == null ? 0 : file.byteRange().start();
    List<Long> offsets =
        file.rowGroupOffsets().stream().map(offset -> offset - baseOffset).toList();
    if (offsets.isEmpty()) {
      long stepBytes = Math.max(sizeBytes / partCount, 1 << 20);
      offsets =
          LongStream.iterate(0, offset -> offset < sizeBytes, offset -> offset + stepBytes)
              .boxed()
              .toList();
    }
    long partBytes = Math.max(1, sizeBytes / partCount);
    List<InputFile> parts = new ArrayList<>();
    long start = 0;
    long previousPartIndex = offsets.size() < 2 ? 0 : offsets.get(1) / 2 / partBytes;
    for (int index = 1; index < offsets.size(); index++) {
      long offset = offsets.get(index);
      long end = index + 1 < offsets.size() ? offsets.get(index + 1) : sizeBytes;
      // A row group joins the part that holds its middle, so a short last one is never alone.
      long partIndex = Math.min((offset + end) / 2 / partBytes, partCount - 1);
      if (offset > start && offset < sizeBytes && partIndex > previousPartIndex) {
        parts.add(file.withByteRange(baseOffset + start, offset - start));
        start = offset;
      }
      previousPartIndex = partIndex;
    }
    parts.add(file.withByteRange(baseOffset + start, sizeBytes - start));
    return parts;
  }
}
