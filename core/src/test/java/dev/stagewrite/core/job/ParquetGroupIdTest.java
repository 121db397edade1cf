package dev.stagewrite.core.job;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.storage.Payload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParquetGroupIdTest {
  private static final Schema SCHEMA =
      new Schema(
          Types.NestedField.optional(
              1,
              "origin",
              Types.StructType.of(Types.NestedField.optional(3, "zip", Types.LongType.get()))),
          Types.NestedField.optional(
              2, "stops", Types.ListType.ofOptional(4, Types.LongType.get())));

  /** Returns a file without rows. A {@code structId} of 0 is omitted. */
  private static Payload createFile(int structId, int zipId, int listId, int elementId)
      throws IOException {
    SchemaElement struct = new SchemaElement("origin").setNum_children(1).setField_id(structId);
    struct.setField_idIsSet(structId != 0);
    List<SchemaElement> elements =
        List.of(
            new SchemaElement("table").setNum_children(2),
            struct,
            new SchemaElement("zip").setType(Type.INT64).setField_id(zipId),
            new SchemaElement("stops")
                .setNum_children(1)
                .setConverted_type(ConvertedType.LIST)
                .setField_id(listId),
            new SchemaElement("list")
                .setNum_children(1)
                .setRepetition_type(FieldRepetitionType.REPEATED),
            new SchemaElement("element").setType(Type.INT64).setField_id(elementId));
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Util.writeFileMetaData(new FileMetaData(1, elements, 0, List.of()), file);
    file.write(ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(file.size()).array());
    file.write("PAR1".getBytes(US_ASCII));
    return Payload.of(file.toByteArray());
  }

  @Test
  void acceptsIdsOfSchema() throws IOException {
    assertThat(
            new ParquetMetricsReader(createFile(1, 3, 2, 4), SCHEMA)
                .toMetrics(List.of())
                .rowCount())
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"20, 3, 2, 4", "0, 3, 2, 4", "1, 3, 20, 4", "1, 4, 2, 3", "2, 4, 1, 3"})
  void refusesOtherIds(int structId, int zipId, int listId, int elementId) {
    assertThatThrownBy(
            () -> new ParquetMetricsReader(createFile(structId, zipId, listId, elementId), SCHEMA))
        .hasMessageContaining("does not have the field id");
  }
}
