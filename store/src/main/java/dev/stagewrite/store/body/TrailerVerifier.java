package dev.stagewrite.store.body;

import dev.stagewrite.store.state.BodyId;

/**
 * Identifies the file of a body without a checksum mask by the CRC32C of its trailer, which covers
 * the checksum of every block. Thread-safe.
 */
interface TrailerVerifier {
  enum Result {
    MATCH,
    MISMATCH,
    /** No other checksum of the trailer exists. */
    UNKNOWN
  }

  /** Blocks. Throws a 503 failure if the result cannot be determined yet. */
  Result verifyTrailer(BodyId body, long trailerChecksum);

  /** Returns whether it compares with other files, and not with an earlier read of the same one. */
  default boolean hasIndependentCopy() {
    return false;
  }

  /** Returns whether the trailer is confirmed without the object's digest. Blocks. */
  default boolean isConfirmed(BodyId body, long trailerChecksum) {
    return false;
  }

  /** Records that the file with this trailer has the object's digest. */
  default void recordDigestMatch(BodyId body, long trailerChecksum) {}
}
