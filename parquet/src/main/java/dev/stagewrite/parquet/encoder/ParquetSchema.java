package dev.stagewrite.parquet.encoder;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;

/**
 * The Parquet schema of an Iceberg schema, as appendix A of the Iceberg specification defines it.
 */
final class ParquetSchema {
  private final Schema schema;
  private final List<SchemaElement> elements = new ArrayList<>();
  private final Map<Integer, LeafColumn> leaves = new LinkedHashMap<>();

  ParquetSchema(Schema schema) {
    this.schema = schema;
    elements.add(new SchemaElement("table").setNum_children(schema.columns().size()));
    schema.columns().forEach(field -> addField(field, List.of(), 0, 0));
  }

  List<SchemaElement> getElements() {
    return elements;
  }

  Collection<LeafColumn> getLeaves() {
    return leaves.values();
  }

  LeafColumn getLeaf(int fieldId) {
    return requireNonNull(leaves.get(fieldId));
  }

  private void addField(
      Types.NestedField field,
      List<String> parentPath,
      int repetitionLevel,
      int parentDefinitionLevel) {
    int definitionLevel = parentDefinitionLevel + (field.isOptional() ? 1 : 0);
    String name = schema.findColumnName(field.fieldId());
    if (definitionLevel >= Byte.MAX_VALUE) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' is nested too deeply: its definition level is %d, and the limit is 126",
          name, definitionLevel);
    }
    List<String> path = new ArrayList<>(parentPath);
    path.add(field.name());
    SchemaElement element =
        new SchemaElement(field.name())
            .setField_id(field.fieldId())
            .setRepetition_type(
                field.isOptional() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
    elements.add(element);
    if (field.type().isPrimitiveType()) {
      annotatePrimitive(element, field.type());
      leaves.put(
          field.fieldId(),
          new LeafColumn(
              leaves.size(),
              field.fieldId(),
              name,
              path,
              field.type(),
              repetitionLevel,
              definitionLevel));
      return;
    }
    List<Types.NestedField> children = field.type().asNestedType().fields();
    if (field.type().isStructType()) {
      element.setNum_children(children.size());
      children.forEach(child -> addField(child, path, repetitionLevel, definitionLevel));
      return;
    }
    boolean isList = field.type().isListType();
    element
        .setNum_children(1)
        .setConverted_type(isList ? ConvertedType.LIST : ConvertedType.MAP)
        .setLogicalType(isList ? LogicalType.LIST(new ListType()) : LogicalType.MAP(new MapType()));
    String groupName = isList ? "list" : "key_value";
    path.add(groupName);
    elements.add(
        new SchemaElement(groupName)
            .setRepetition_type(FieldRepetitionType.REPEATED)
            .setNum_children(children.size()));
    children.forEach(child -> addField(child, path, repetitionLevel + 1, definitionLevel + 1));
  }

  private static void annotatePrimitive(SchemaElement element, org.apache.iceberg.types.Type type) {
    element.setType(toPhysicalType(type));
    if (element.getType() == Type.FIXED_LEN_BYTE_ARRAY) {
      element.setType_length(getFixedLength(type));
    }
    TimeUnit microseconds = TimeUnit.MICROS(new MicroSeconds());
    if (type instanceof Types.DecimalType decimal) {
      element
          .setConverted_type(ConvertedType.DECIMAL)
          .setPrecision(decimal.precision())
          .setScale(decimal.scale())
          .setLogicalType(
              LogicalType.DECIMAL(new DecimalType(decimal.scale(), decimal.precision())));
    } else if (type instanceof Types.TimestampNanoType timestamp) {
      element.setLogicalType(
          LogicalType.TIMESTAMP(
              new TimestampType(timestamp.shouldAdjustToUTC(), TimeUnit.NANOS(new NanoSeconds()))));
    } else if (type instanceof Types.TimestampType timestamp) {
      element
          .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
          .setLogicalType(
              LogicalType.TIMESTAMP(
                  new TimestampType(timestamp.shouldAdjustToUTC(), microseconds)));
    } else if (type instanceof Types.TimeType) {
      element
          .setConverted_type(ConvertedType.TIME_MICROS)
          .setLogicalType(LogicalType.TIME(new TimeType(false, microseconds)));
    } else if (type instanceof Types.DateType) {
      element
          .setConverted_type(ConvertedType.DATE)
          .setLogicalType(LogicalType.DATE(new DateType()));
    } else if (type instanceof Types.StringType) {
      element
          .setConverted_type(ConvertedType.UTF8)
          .setLogicalType(LogicalType.STRING(new StringType()));
    } else if (type instanceof Types.UUIDType) {
      element.setLogicalType(LogicalType.UUID(new UUIDType()));
    }
  }

  static Type toPhysicalType(org.apache.iceberg.types.Type type) {
    return switch (type.typeId()) {
      case BOOLEAN -> Type.BOOLEAN;
      case INTEGER, DATE -> Type.INT32;
      case LONG, TIME, TIMESTAMP, TIMESTAMP_NANO -> Type.INT64;
      case FLOAT -> Type.FLOAT;
      case DOUBLE -> Type.DOUBLE;
      case STRING, BINARY -> Type.BYTE_ARRAY;
      case UUID, FIXED -> Type.FIXED_LEN_BYTE_ARRAY;
      case DECIMAL -> {
        int precision = ((Types.DecimalType) type).precision();
        yield precision <= 9
            ? Type.INT32
            : precision <= 18 ? Type.INT64 : Type.FIXED_LEN_BYTE_ARRAY;
      }
      default ->
          throw StagewriteException.ofInvalidInput(
              "Iceberg type %s is not part of format version 2", type);
    };
  }

  /** Returns the length of a type that is stored as {@code FIXED_LEN_BYTE_ARRAY}. */
  static int getFixedLength(org.apache.iceberg.types.Type type) {
    if (type instanceof Types.DecimalType decimal) {
      return TypeUtil.decimalRequiredBytes(decimal.precision());
    }
    return type instanceof Types.FixedType fixed ? fixed.length() : 16;
  }
}
