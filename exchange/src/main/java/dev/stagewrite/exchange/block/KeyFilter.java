package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.ResultStream;
import java.nio.ByteBuffer;

/**
 * A Bloom filter of key hashes. The bits of a hash share one word, so a test is one memory access.
 * About one absent hash in a hundred passes.
 */
public final class KeyFilter {
  private static final int KEYS_PER_WORD = 5;

  private final long[] words;

  /** Builds the filter from a query of at most {@code rowCount} UBIGINT hashes. */
  public KeyFilter(ResultStream hashes, long rowCount) {
    words = new long[Math.toIntExact(rowCount / KEYS_PER_WORD + 1)];
    hashes.readChunks(
        (vectors, size) ->
            addHashes(NativeFunction.VECTOR_GET_DATA.callForBuffer(vectors.apply(0), 8L * size)));
  }

  private void addHashes(ByteBuffer hashes) {
    while (hashes.hasRemaining()) {
      long hash = hashes.getLong();
      words[selectWord(hash)] |= selectBits(hash);
    }
  }

  /** Returns 0 if the filter does not have {@code hash}, and otherwise 1. It does not branch. */
  int countMatches(long hash) {
    long missingBits = selectBits(hash) & ~words[selectWord(hash)];
    return (int) (~(missingBits | -missingBits) >>> 63);
  }

  private int selectWord(long hash) {
    return (int) (((hash >>> 32) * words.length) >>> 32);
  }

  private static long selectBits(long hash) {
    int bits = (int) hash;
    return (1L << bits) | (1L << (bits >>> 6)) | (1L << (bits >>> 12)) | (1L << (bits >>> 18));
  }
}
