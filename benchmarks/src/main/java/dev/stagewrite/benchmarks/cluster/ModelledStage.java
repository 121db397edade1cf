package dev.stagewrite.benchmarks.cluster;

import java.util.List;

/**
 * The sizes and times of one stage's batches, for a {@link ModelledCluster}.
 *
 * @param sources the indexes of the stages that it reads
 * @param rangeCount the number of ranges of producers, of which a batch reads one
 */
public record ModelledStage(
    Kind kind,
    List<Integer> sources,
    int rangeCount,
    int batchCount,
    long inputBytes,
    double computeSeconds,
    long outputBytes) {
  /** Where the output goes. */
  public enum Kind {
    /** To the worker's disk. */
    DIRECT,
    /** To the store, as an exchange. */
    REPLICATED,
    /** To the store. Consecutive batches read the same range of producers. */
    MERGE,
    /** To the table. */
    PUBLISHED
  }

  /** Returns the stages of benchmarks/large/surcharges.sql for 1 TB on 600 slots. */
  public static List<ModelledStage> listTerabyteStages() {
    return List.of(
        new ModelledStage(Kind.DIRECT, List.of(), 1, 2500, 32_000_000, 0.5, 13_000_000),
        new ModelledStage(Kind.DIRECT, List.of(), 1, 9600, 11_000_000, 0.6, 18_000_000),
        new ModelledStage(Kind.REPLICATED, List.of(1), 1, 1200, 146_000_000, 6, 2_500_000),
        new ModelledStage(Kind.MERGE, List.of(2), 2, 252, 12_000_000, 0.3, 12_000_000),
        new ModelledStage(Kind.DIRECT, List.of(3), 1, 9600, 48_000_000, 1.3, 31_000_000),
        new ModelledStage(Kind.DIRECT, List.of(0, 4), 1, 1200, 277_000_000, 12, 83_000_000),
        new ModelledStage(Kind.MERGE, List.of(5), 5, 2400, 42_000_000, 1, 42_000_000),
        new ModelledStage(Kind.DIRECT, List.of(6), 1, 9600, 107_000_000, 2.2, 26_000_000),
        new ModelledStage(Kind.PUBLISHED, List.of(7), 40, 1200, 208_000_000, 15, 200_000_000));
  }

  /** Returns the stages of a scan, merge and write of {@code terabytes}, in batches of 480 MB. */
  public static List<ModelledStage> listMergedStages(int terabytes) {
    long sizeBytes = 480_000_000;
    int batchCount = terabytes * 2083;
    int rangeCount = Math.max(1, batchCount / 1600);
    return List.of(
        new ModelledStage(Kind.DIRECT, List.of(), 1, batchCount, sizeBytes, 12, sizeBytes),
        new ModelledStage(Kind.MERGE, List.of(0), rangeCount, batchCount, sizeBytes, 10, sizeBytes),
        new ModelledStage(Kind.PUBLISHED, List.of(1), 1, batchCount, sizeBytes, 20, sizeBytes));
  }

  /** Returns the range of producers that the batch at {@code offset} reads. */
  int getRangeIndex(int offset) {
    return kind == Kind.MERGE
        ? (int) ((long) offset * rangeCount / batchCount)
        : offset % rangeCount;
  }

  /** Returns the first of {@code count} items that belongs to a range. */
  int getRangeStart(int rangeIndex, int count) {
    return (int) (((long) rangeIndex * count + rangeCount - 1) / rangeCount);
  }
}
