package dev.stagewrite.flight;

import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.ClientQueries;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.query.inspect.RowSink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Sends a result to the coordinator as Arrow messages: the schema, and then small batches. */
final class BatchEncoder implements RowSink {
  private static final int BATCH_ROW_COUNT = 8192;

  /** The coordinator holds a few batches of each result, so their size bounds its memory. */
  static final long BATCH_SIZE_BYTES = 1 << 20;

  /** ADBC's drivers refuse a larger message by default. */
  private static final long ROW_LIMIT_BYTES = 16_000_000;

  private final BufferAllocator allocator;
  private final CallableProcess.Call call;
  private final ClientKind client;
  private @Nullable Schema schema;
  private long rowCount;

  BatchEncoder(BufferAllocator allocator, CallableProcess.Call call, ClientKind client) {
    this.client = client;
    this.allocator = allocator;
    this.call = call;
  }

  @Override
  public void registerEngine(Engine engine) {
    call.addCancellationListener(engine::cancel);
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public void writeRows(Engine engine, String sql, List<Column> columns) {
    client.checkColumns(columns);
    List<Column> exported =
        columns.stream()
            .map(
                column ->
                    new Column(column.name(), ArrowTypes.toExportedType(column.type(), client)))
            .toList();
    String items =
        IntStream.range(0, columns.size())
            .mapToObj(index -> "CAST(#%s AS %s)".formatted(index + 1, exported.get(index).type()))
            .collect(Collectors.joining(", "));
    ClientQueries.exportArrow(
        engine,
        "SELECT " + items + " FROM (" + sql + ")",
        allocator,
        BATCH_ROW_COUNT,
        reader -> sendBatches((ArrowReader) reader, ArrowTypes.toSchema(exported), columns));
  }

  private void sendBatches(ArrowReader reader, Schema declared, List<Column> columns) {
    try (reader) {
      VectorSchemaRoot root = reader.getVectorSchemaRoot();
      if (!ArrowTypes.hasSameLayout(root.getSchema().getFields(), declared.getFields())) {
        throw new IllegalStateException(
            "DuckDB exported " + root.getSchema() + "; expected " + declared);
      }
      // A request can be repeated until its first chunk, so the schema waits for the first rows.
      boolean hasBatch = reader.loadNextBatch();
      if (schema == null) {
        schema = ArrowTypes.toSchema(columns, client);
        MessageChunks.splitMessage(schema.serializeAsMessage(), call::sendChunk);
      }
      for (; hasBatch; hasBatch = reader.loadNextBatch()) {
        sendBatch(root);
      }
    } catch (IOException e) {
      throw ClientQueries.toStreamFailure(e);
    }
  }

  private void sendBatch(VectorSchemaRoot root) throws IOException {
    int count = root.getRowCount();
    try (ArrowRecordBatch batch = new VectorUnloader(root).getRecordBatch()) {
      long sizeBytes = batch.computeBodyLength();
      if (sizeBytes > BATCH_SIZE_BYTES && count > 1) {
        int sliceRowCount = (int) Math.max(1, count / (sizeBytes / BATCH_SIZE_BYTES + 1));
        for (int start = 0; start < count; start += sliceRowCount) {
          try (VectorSchemaRoot slice = root.slice(start, Math.min(sliceRowCount, count - start))) {
            sendBatch(slice);
          }
        }
        return;
      }
      if (sizeBytes > ROW_LIMIT_BYTES) {
        throw StagewriteException.ofInvalidInput(
            "A row of the result has %d bytes, and Flight SQL returns at most %d",
            sizeBytes, ROW_LIMIT_BYTES);
      }
      ByteArrayOutputStream message = new ByteArrayOutputStream();
      MessageSerializer.serialize(new WriteChannel(Channels.newChannel(message)), batch);
      MessageChunks.splitMessage(message.toByteArray(), call::sendChunk);
      rowCount += count;
    }
  }
}
