package dev.stagewrite.input;

import java.util.ArrayList;
import java.util.Arrays;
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
    if (batchSizeBytes == 0) {
      return combineFiles(files, 0);
    }
    List<InputFile> parts = new ArrayList<>(files.size());
    files.forEach(file -> addParts(file, batchSizeBytes, parts));
    return combineFiles(parts, batchSizeBytes);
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
  private static void addParts(InputFile file, long batchSizeBytes, List<InputFile> parts) {
    long sizeBytes = file.getReadSizeBytes();
    long partCount = Math.round((double) sizeBytes / batchSizeBytes);
    if (partCount < 2 || file.rowGroupOffsets().size() == 1) {
      parts.add(file);
      return;
    }
    // All offsets below are relative to the start of the file's byte range.
    long baseOffset = file.byteRange() == null ? 0 : file.byteRange().start();
    long[] offsets = new long[file.rowGroupOffsets().size()];
    Arrays.setAll(offsets, index -> file.rowGroupOffsets().get(index) - baseOffset);
    if (offsets.length == 0) {
      long stepBytes = Math.max(sizeBytes / partCount, 1 << 20);
      offsets =
          LongStream.iterate(0, offset -> offset < sizeBytes, offset -> offset + stepBytes)
              .toArray();
    }
    long partBytes = Math.max(1, sizeBytes / partCount);
    long start = 0;
    long previousPartIndex = offsets.length < 2 ? 0 : offsets[1] / 2 / partBytes;
    for (int index = 1; index < offsets.length; index++) {
      long offset = offsets[index];
      long end = index + 1 < offsets.length ? offsets[index + 1] : sizeBytes;
      // A row group joins the part that holds its middle, and a short last one is never alone.
      long partIndex = Math.min((offset + end) / 2 / partBytes, partCount - 1);
      if (offset > start && sizeBytes - offset > partBytes / 4 && partIndex > previousPartIndex) {
        parts.add(file.withByteRange(baseOffset + start, offset - start));
        start = offset;
      }
      previousPartIndex = partIndex;
    }
    parts.add(file.withByteRange(baseOffset + start, sizeBytes - start));
  }
}
