package dev.stagewrite.parquet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** A BOOLEAN column that is true in the rows whose indexes are in {@code rowIndexes}. */
public record BitmapColumn(String name, BitSet rowIndexes) implements GeneratedColumn {
  @Override
  public SchemaElement toElement() {
    return new SchemaElement(name)
        .setType(Type.BOOLEAN)
        .setRepetition_type(FieldRepetitionType.REQUIRED);
  }

  @Override
  public ColumnMetaData writeChunk(
      long firstRowIndex, long rowCount, ByteArrayOutputStream output, long outputOffset)
      throws IOException {
    byte[] bits =
        rowIndexes
            .get(Math.toIntExact(firstRowIndex), Math.toIntExact(firstRowIndex + rowCount))
            .toByteArray();
    return writeOnlyPage(
        Arrays.copyOf(bits, (int) ((rowCount + 7) / 8)),
        Encoding.PLAIN,
        rowCount,
        output,
        outputOffset);
  }
}
