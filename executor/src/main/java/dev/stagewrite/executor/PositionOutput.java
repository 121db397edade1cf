package dev.stagewrite.executor;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.exchange.block.KeyFilter;
import dev.stagewrite.plan.PositionSink;
import dev.stagewrite.plan.StagePlan;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.jspecify.annotations.Nullable;

/** Collects the rows of a {@link PositionSink} in a bitmap for each file. */
final class PositionOutput implements BatchSink {
  private final Attempt attempt;
  private final String sql;
  private final Map<String, PositionDeleteIndex> bitmapsByFileId = new TreeMap<>();
  private Map<String, DeletionVector> vectorsByFileId = Map.of();

  PositionOutput(Attempt attempt, StagePlan stage) {
    this.attempt = attempt;
    this.sql = stage.sql();
  }

  @Override
  public void addRows(BatchQuery query, @Nullable KeyFilter keyFilter) {
    ResultStream rows = query.prepareQuery(sql);
    if (!rows.getColumns().stream()
        .map(SqlType.Field::type)
        .toList()
        .equals(List.of(SqlType.BIGINT, SqlType.BIGINT))) {
      throw new IllegalStateException("Positions have the columns " + rows.getColumns());
    }
    rows.readChunks(
        (vectors, rowCount) ->
            addPositions(
                readLongs(vectors.apply(0), rowCount), readLongs(vectors.apply(1), rowCount)));
  }

  private static long[] readLongs(ByteBuffer vector, int rowCount) {
    long[] values = new long[rowCount];
    NativeFunction.VECTOR_GET_DATA
        .callForBuffer(vector, (long) Long.BYTES * rowCount)
        .asLongBuffer()
        .get(values);
    return values;
  }

  private void addPositions(long[] fileIds, long[] positions) {
    int index = 0;
    while (index < fileIds.length) {
      long fileId = fileIds[index];
      PositionDeleteIndex bitmap =
          bitmapsByFileId.computeIfAbsent(
              Long.toString(fileId), unused -> DeletionVector.createBitmap());
      for (; index < fileIds.length && fileIds[index] == fileId; index++) {
        bitmap.delete(positions[index]);
      }
    }
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }

  @Override
  public void uploadFiles() {
    vectorsByFileId = attempt.writeVectors(bitmapsByFileId);
  }

  @Override
  public Optional<Fragment> stageFragment() {
    return attempt.stageFragment(
        Json.MAPPER.valueToTree(new PositionSink.Positions(vectorsByFileId)));
  }

  @Override
  public void close() {}
}
