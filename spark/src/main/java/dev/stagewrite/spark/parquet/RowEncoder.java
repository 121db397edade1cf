package dev.stagewrite.spark.parquet;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.FieldMetrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.MessageType;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StructType;

/** Splits Spark rows into Parquet columns with repetition and definition levels, without boxing. */
final class RowEncoder {
  private final Schema schema;
  private final Predicate<String> isJsonColumn;
  private final List<ColumnDescriptor> descriptors;
  private final List<LeafEncoder> leaves = new ArrayList<>();
  private final FieldsEncoder root;

  /** Encodes a non-null value. */
  interface ValueEncoder {
    void encodeValue(SpecializedGetters parent, int ordinal, int repetitionLevel);
  }

  private interface FieldsEncoder {
    void encodeFields(InternalRow row, int repetitionLevel);
  }

  /**
   * A field with the columns below it; {@code parentLevel} is the definition level that marks it as
   * null.
   */
  private record Field(ValueEncoder encoder, List<LeafEncoder> leaves, int parentLevel) {
    void encodeField(SpecializedGetters parent, int ordinal, int repetitionLevel) {
      if (parent.isNullAt(ordinal)) {
        encodeNulls(repetitionLevel, parentLevel);
      } else {
        encoder.encodeValue(parent, ordinal, repetitionLevel);
      }
    }

    void encodeNulls(int repetitionLevel, int definitionLevel) {
      for (LeafEncoder leaf : leaves) {
        leaf.encodeNull(repetitionLevel, definitionLevel);
      }
    }
  }

  RowEncoder(
      Schema schema,
      StructType sparkSchema,
      MessageType messageType,
      Predicate<String> isJsonColumn) {
    this.isJsonColumn = isJsonColumn;
    this.schema = schema;
    this.descriptors = messageType.getColumns();
    this.root = createFieldsEncoder(schema.asStruct(), sparkSchema, 0, 0);
  }

  private FieldsEncoder createFieldsEncoder(
      Types.StructType struct, StructType sparkType, int definitionLevel, int depth) {
    Field[] fields = new Field[struct.fields().size()];
    int[] ordinals = new int[fields.length];
    for (int index = 0; index < fields.length; index++) {
      Types.NestedField field = struct.fields().get(index);
      ordinals[index] = SparkValues.findOrdinal(sparkType, field.name());
      fields[index] =
          createField(
              field, sparkType.fields()[ordinals[index]].dataType(), definitionLevel, depth);
    }
    return (row, repetitionLevel) -> {
      for (int index = 0; index < fields.length; index++) {
        fields[index].encodeField(row, ordinals[index], repetitionLevel);
      }
    };
  }

  /** {@code depth} is the number of lists and maps around the field. */
  private Field createField(
      Types.NestedField field, DataType sparkType, int parentLevel, int depth) {
    int firstLeafIndex = leaves.size();
    int level = parentLevel + (field.isOptional() ? 1 : 0);
    ValueEncoder encoder;
    if (sparkType instanceof NullType && field.type().isNestedType()) {
      // Only registers the leaves, since no value is ever present.
      field
          .type()
          .asNestedType()
          .fields()
          .forEach(child -> createField(child, sparkType, level, depth));
      encoder = (parent, ordinal, repetitionLevel) -> {};
    } else if (sparkType instanceof StructType struct) {
      FieldsEncoder fields = createFieldsEncoder(field.type().asStructType(), struct, level, depth);
      int fieldCount = struct.size();
      encoder =
          (parent, ordinal, repetitionLevel) ->
              fields.encodeFields(parent.getStruct(ordinal, fieldCount), repetitionLevel);
    } else if (sparkType instanceof ArrayType array) {
      Field element =
          createField(
              field.type().asListType().fields().get(0), array.elementType(), level + 1, depth + 1);
      encoder =
          (parent, ordinal, repetitionLevel) ->
              encodeElements(element, parent.getArray(ordinal), repetitionLevel, level, depth);
    } else if (sparkType instanceof MapType map) {
      Field key =
          createField(
              field.type().asMapType().fields().get(0), map.keyType(), level + 1, depth + 1);
      Field value =
          createField(
              field.type().asMapType().fields().get(1), map.valueType(), level + 1, depth + 1);
      encoder =
          (parent, ordinal, repetitionLevel) -> {
            MapData entries = parent.getMap(ordinal);
            encodeElements(key, entries.keyArray(), repetitionLevel, level, depth);
            encodeElements(value, entries.valueArray(), repetitionLevel, level, depth);
          };
    } else {
      String path = schema.findColumnName(field.fieldId());
      LeafEncoder leaf =
          new LeafEncoder(
              field.fieldId(), path, descriptors.get(firstLeafIndex), isJsonColumn.test(path));
      leaves.add(leaf);
      encoder = leaf.createEncoder(sparkType, field.type());
    }
    return new Field(
        encoder, List.copyOf(leaves.subList(firstLeafIndex, leaves.size())), parentLevel);
  }

  private static void encodeElements(
      Field element, ArrayData values, int repetitionLevel, int emptyLevel, int depth) {
    if (values.numElements() == 0) {
      element.encodeNulls(repetitionLevel, emptyLevel);
    }
    for (int index = 0; index < values.numElements(); index++) {
      element.encodeField(values, index, index == 0 ? repetitionLevel : depth + 1);
    }
  }

  void encodeRow(InternalRow row) {
    root.encodeFields(row, /* repetitionLevel= */ 0);
  }

  /** Takes one writer for each Parquet column, in the schema's order. */
  void setWriters(ColumnChunkWriter[] writers) {
    for (int index = 0; index < writers.length; index++) {
      leaves.get(index).setWriter(writers[index]);
    }
  }

  Stream<FieldMetrics<?>> getFloatingPointMetrics() {
    return leaves.stream().flatMap(LeafEncoder::getFloatingPointMetrics);
  }
}
