package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.NativeFunction;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A struct, or another type that DuckDB stores as one, such as a union. */
final class StructBuffer extends ColumnBuffer {
  private final List<ColumnBuffer> fields;

  StructBuffer(List<ColumnBuffer> fields) {
    this.fields = fields;
  }

  static ByteBuffer getField(ByteBuffer vector, long index) {
    return NativeFunction.STRUCT_VECTOR_GET_CHILD.callForBuffer(vector, index);
  }

  @Override
  long getSizeBytes() {
    return fields.stream().mapToLong(ColumnBuffer::getSizeBytes).sum();
  }

  @Override
  long bindValues(ByteBuffer vector, int size) {
    long sizeBytes = 0;
    for (int index = 0; index < fields.size(); index++) {
      sizeBytes += fields.get(index).bindVector(getField(vector, index), size);
    }
    return sizeBytes;
  }

  @Override
  long measureRange(int start, int end) {
    long sizeBytes = 0;
    for (int row = start; row < end; row++) {
      if (getValidityMask(row) != 0) {
        for (ColumnBuffer field : fields) {
          sizeBytes += field.measureRange(row, row + 1);
        }
      }
    }
    return sizeBytes;
  }

  @Override
  void appendValues(int[] rows, int rowCount) {
    fields.forEach(field -> field.appendRows(rows, rowCount, hasNulls()));
  }

  @Override
  void hashValues(long[] hashes, int start) {
    fields.forEach(field -> field.hashRows(hashes, start));
  }

  @Override
  void encodeValues(int[] rows, int start, int rowCount, BlockOutput output, CodecContext context) {
    fields.forEach(field -> field.encodeRows(rows, start, rowCount, output, context));
  }

  @Override
  void decodeValues(BlockInput input, int valueCount, CodecContext context) {
    fields.forEach(field -> field.decodeRows(input, valueCount, context));
  }

  @Override
  void selectValues(
      ColumnBuffer source, int[] indexes, int start, int valueCount, CodecContext context) {
    for (int index = 0; index < fields.size(); index++) {
      ColumnBuffer sourceField = ((StructBuffer) source).fields.get(index);
      fields.get(index).selectRows(sourceField, indexes, start, valueCount, context);
    }
  }

  @Override
  void fillValues(ByteBuffer vector, int size, int @Nullable [] positions, CodecContext context) {
    for (int index = 0; index < fields.size(); index++) {
      fields.get(index).fillVector(getField(vector, index), size, positions, context);
    }
  }

  @Override
  void clearValues() {
    fields.forEach(ColumnBuffer::clear);
  }
}
