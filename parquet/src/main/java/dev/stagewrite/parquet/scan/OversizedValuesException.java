package dev.stagewrite.parquet.scan;

import java.io.IOException;

/** The values of one block need more heap than a scan may take. DuckDB's reader has no limit. */
public final class OversizedValuesException extends IOException {
  private static final long serialVersionUID = 1;

  OversizedValuesException(long sizeBytes, long limitBytes) {
    super("a block of values needs " + sizeBytes + " bytes; the limit is " + limitBytes);
  }
}
