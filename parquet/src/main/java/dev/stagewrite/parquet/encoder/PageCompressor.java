package dev.stagewrite.parquet.encoder;

import dev.stagewrite.parquet.encoder.PageScratch.Effort;

/**
 * Compresses similar pages, those of one column and encoding, with the least effort that a sample
 * of them needs. See journal/parquet-encoder.md for the constants.
 */
final class PageCompressor {
  private static final int MINIMUM_SAMPLE_BYTES = 2048;
  private static final int MAXIMUM_SAMPLE_BYTES = 32 << 10;

  /** The input before the first sample and between samples, as multiples of a sample's size. */
  private static final int FIRST_SAMPLE_FACTOR = 4;

  private static final int SAMPLE_INTERVAL_FACTOR = 256;

  /** The share of the compressed size that a greater effort must save. */
  private static final double MINIMUM_SAVING = 0.04;

  private final PageScratch scratch;
  private Effort effort = Effort.FAR_MATCHES;
  private long unsampledBytes;
  private int sampleFactor = FIRST_SAMPLE_FACTOR;

  PageCompressor(PageScratch scratch) {
    this.scratch = scratch;
  }

  /** Returns the scratch buffer's page as a zstd frame. */
  byte[] compressPage() {
    int pageSizeBytes = scratch.getPageSizeBytes();
    int sampleBytes = Math.min(pageSizeBytes, MAXIMUM_SAMPLE_BYTES);
    if (sampleBytes < MINIMUM_SAMPLE_BYTES) {
      return scratch.compressPage(Effort.FAR_MATCHES);
    }
    unsampledBytes += pageSizeBytes;
    if (unsampledBytes >= (long) sampleFactor * sampleBytes) {
      unsampledBytes = 0;
      sampleFactor = SAMPLE_INTERVAL_FACTOR;
      chooseEffort(sampleBytes);
    }
    return scratch.compressPage(effort);
  }

  private void chooseEffort(int sampleBytes) {
    int chosenSizeBytes = Integer.MAX_VALUE;
    for (Effort candidate : Effort.values()) {
      int sizeBytes = scratch.compressPrefix(candidate, sampleBytes);
      if (sizeBytes < (1 - MINIMUM_SAVING) * chosenSizeBytes) {
        chosenSizeBytes = sizeBytes;
        effort = candidate;
      }
    }
  }
}
