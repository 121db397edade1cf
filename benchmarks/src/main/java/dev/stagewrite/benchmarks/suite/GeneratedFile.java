package dev.stagewrite.benchmarks.suite;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;

/** One Parquet file of an input table. */
record GeneratedFile(String table, int index, RowSource source) {
  /** Produces the rows of a file. */
  @FunctionalInterface
  interface RowSource {
    /** Returns a query of the rows, after writing what it reads to {@code scratchDirectory}. */
    String prepareQuery(Path scratchDirectory) throws IOException;
  }

  static String formatPath(String table, int index) {
    return String.format(Locale.ROOT, "%s/%06d.parquet", table, index);
  }
}
