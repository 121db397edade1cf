package dev.stagewrite.exchange;

import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.OwnedVectors;
import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.exchange.block.BlockWriter;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Appends to each chunk the values of {@link ExchangeWriter#formatHash}, which DuckDB would compute
 * more slowly and then copy. It supports one key that DuckDB stores as an integer of 4 or 8 bytes.
 */
public final class HashedChunks implements ChunkSource {
  private static final Map<SqlType, Integer> KEY_WIDTHS =
      Map.of(
          SqlType.parse("INTEGER"),
          Integer.BYTES,
          SqlType.parse("DATE"),
          Integer.BYTES,
          SqlType.BIGINT,
          Long.BYTES,
          SqlType.TIMESTAMP,
          Long.BYTES,
          SqlType.TIMESTAMPTZ,
          Long.BYTES);

  private static final SqlType.Field HASH_FIELD =
      new SqlType.Field("hash", SqlType.parse("UBIGINT"));

  // The constants of DuckDB's hash function.
  private static final long MULTIPLIER = 0xd6e8feb86659fd93L;
  private static final long NULL_HASH = 0xbf58476d1ce4e5b9L;

  private final ExchangeSink sink;
  private final ChunkSource rows;
  private final int keyIndex;
  private final int keyBytes;
  private final long[] hashes = new long[BlockWriter.MAXIMUM_BLOCK_ROW_COUNT];

  private HashedChunks(ExchangeSink sink, ChunkSource rows) {
    this.sink = sink;
    this.rows = rows;
    keyIndex =
        sink.columns().stream()
            .map(ExchangeColumn::name)
            .toList()
            .indexOf(sink.keyColumns().get(0));
    keyBytes = findKeyBytes(sink, sink.keyColumns().get(0)).orElseThrow();
  }

  /** Returns whether {@link #addHashes} supports the keys of {@code sink}. */
  public static boolean supportsSink(ExchangeSink sink) {
    return sink.ranges() == null
        && sink.keyColumns().size() <= 1
        && sink.keyColumns().stream().allMatch(key -> findKeyBytes(sink, key).isPresent());
  }

  private static Optional<Integer> findKeyBytes(ExchangeSink sink, String key) {
    return KEY_WIDTHS.entrySet().stream()
        .filter(
            entry -> sink.columns().contains(ExchangeColumn.of(new Column(key, entry.getKey()))))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  /**
   * Returns {@code rows}, which have the columns of {@code sink}, as {@link
   * ExchangeWriter#formatQuery} would.
   */
  public static ChunkSource addHashes(ExchangeSink sink, ChunkSource rows) {
    return sink.keyColumns().isEmpty() ? rows : new HashedChunks(sink, rows);
  }

  @Override
  public List<SqlType.Field> getColumns() {
    return Stream.concat(rows.getColumns().stream(), Stream.of(HASH_FIELD)).toList();
  }

  @Override
  public void readChunks(ResultStream.ChunkConsumer consumer) {
    int hashIndex = sink.columns().size();
    try (OwnedVectors owned = OwnedVectors.ofHashes()) {
      LongBuffer data =
          NativeFunction.VECTOR_GET_DATA
              .callForBuffer(owned.getVector(0), (long) Long.BYTES * hashes.length)
              .asLongBuffer();
      rows.readChunks(
          (vectors, rowCount) -> {
            hashKeys(vectors.apply(keyIndex), rowCount);
            data.put(0, hashes, 0, rowCount);
            consumer.acceptChunk(
                index -> index == hashIndex ? owned.getVector(0) : vectors.apply(index), rowCount);
          });
    }
  }

  private void hashKeys(ByteBuffer vector, int rowCount) {
    long[] values = hashes;
    ByteBuffer keys =
        NativeFunction.VECTOR_GET_DATA.callForBuffer(vector, (long) keyBytes * rowCount);
    if (keyBytes == Long.BYTES) {
      keys.asLongBuffer().get(values, 0, rowCount);
    } else {
      for (int row = 0; row < rowCount; row++) {
        values[row] = keys.getInt(Integer.BYTES * row);
      }
    }
    if (sink.keyPeriod() > 0) {
      scaleRemainders(values, rowCount, sink.keyPeriod(), sink.computeKeyStep());
    } else {
      long mask = -1L >>> (Long.SIZE - Byte.SIZE * keyBytes);
      for (int row = 0; row < rowCount; row++) {
        values[row] = hashWord(hashWord(values[row] & mask));
      }
    }
    if (NativeFunction.VECTOR_GET_VALIDITY.call(vector, (long) rowCount)
        instanceof ByteBuffer validity) {
      long nullHash = sink.keyPeriod() > 0 ? 0 : hashWord(NULL_HASH);
      for (int row = 0; row < rowCount; row++) {
        if ((validity.get(row >>> 3) >> (row & 7) & 1) == 0) {
          values[row] = nullHash;
        }
      }
    }
  }

  /** Divides only where a key is in another period than the key before it. */
  private static void scaleRemainders(long[] keys, int rowCount, long period, long step) {
    long periodStart = 0;
    for (int row = 0; row < rowCount; row++) {
      long key = keys[row] & Long.MAX_VALUE;
      if (key < periodStart || key - periodStart >= period) {
        periodStart = key - key % period;
      }
      keys[row] = (key - periodStart) * step;
    }
  }

  private static long hashWord(long word) {
    long mixed = (word ^ (word >>> 32)) * MULTIPLIER;
    mixed = (mixed ^ (mixed >>> 32)) * MULTIPLIER;
    return mixed ^ (mixed >>> 32);
  }
}
