package dev.stagewrite.parquet;

import dev.stagewrite.engine.type.SqlType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** A BIGINT column whose value is {@code start + step * rowIndex}. */
public record SequenceColumn(String name, long start, long step) implements GeneratedColumn {
  private static final int BLOCK_VALUE_COUNT = 1024;

  @Override
  public SchemaElement toElement() {
    return new SchemaElement(name)
        .setType(Type.INT64)
        .setRepetition_type(FieldRepetitionType.REQUIRED);
  }

  /** Returns the column as if the file stored it. */
  public FieldNode toNode() {
    return new FieldNode(
        name,
        null,
        false,
        SqlType.Kind.BIGINT,
        List.of(),
        new LeafType(toElement(), SqlType.BIGINT, 0, null));
  }

  @Override
  public ColumnMetaData writeChunk(
      long firstRowIndex, long rowCount, ByteArrayOutputStream output, long outputOffset)
      throws IOException {
    ByteArrayOutputStream page = new ByteArrayOutputStream();
    GeneratedColumn.writeVarint(BLOCK_VALUE_COUNT, page);
    page.write(1); // The number of miniblocks in a block.
    GeneratedColumn.writeVarint(rowCount, page);
    writeZigZag(start + step * firstRowIndex, page);
    for (long rowIndex = 1; rowIndex < rowCount; rowIndex += BLOCK_VALUE_COUNT) {
      writeZigZag(step, page);
      page.write(0); // The bit width: every delta is the block's minimum.
    }
    return writeOnlyPage(
        page.toByteArray(), Encoding.DELTA_BINARY_PACKED, rowCount, output, outputOffset);
  }

  private static void writeZigZag(long value, ByteArrayOutputStream output) {
    GeneratedColumn.writeVarint((value << 1) ^ (value >> 63), output);
  }
}
