package dev.stagewrite.systemtests.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.UUID;

/** The size and an order-independent checksum of a multiset of rows. */
record RowDigest(long rowCount, long checksum) {
  /** Returns the digest of one row, in which every column takes part. */
  static RowDigest ofRow(Object... values) {
    return new RowDigest(
        1,
        UUID.nameUUIDFromBytes(Arrays.toString(values).getBytes(UTF_8)).getMostSignificantBits());
  }

  RowDigest addRows(RowDigest other) {
    return new RowDigest(rowCount + other.rowCount, checksum + other.checksum);
  }
}
