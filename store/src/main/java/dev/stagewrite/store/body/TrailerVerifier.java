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
}
