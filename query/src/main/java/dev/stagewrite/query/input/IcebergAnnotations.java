package dev.stagewrite.query.input;

import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.parquet.ParquetField;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.Type;

/**
 * Makes DuckDB read a column of an Iceberg data file as the table declares it. Iceberg ignores the
 * file's annotations. DuckDB follows them, and its casts would then escape the bytes of a string or
 * apply the time zone to a timestamp.
 */
final class IcebergAnnotations {
  /** The type of a nested field that the table does not have. */
  private static final String DROPPED_TYPE = "";

  private IcebergAnnotations() {}

  /** Modifies the leaves of {@code field}, whose nested fields have the names in {@code type}. */
  static void annotateLeaves(ParquetField field, String type) {
    Iterator<SchemaElement> elements = field.elements().iterator();
    annotateField(elements.next(), elements, getReadType(field, type));
  }

  private static void annotateField(
      SchemaElement element, Iterator<SchemaElement> descendants, String type) {
    if (element.getRepetition_type() != FieldRepetitionType.REPEATED || !SqlTypes.isList(type)) {
      annotateValue(element, descendants, type);
      return;
    }
    String elementType = SqlTypes.listChildren(type).get(0).type();
    // As in DuckDB, a repeated group of one field is the middle level of a list.
    if (element.getNum_children() == 1) {
      annotateField(descendants.next(), descendants, elementType);
    } else {
      annotateValue(element, descendants, elementType);
    }
  }

  private static void annotateValue(
      SchemaElement element, Iterator<SchemaElement> descendants, String type) {
    if (element.getNum_children() == 0) {
      annotateLeaf(element, type);
    }
    List<Column> children = SqlTypes.listChildren(type);
    for (int index = 0; index < element.getNum_children(); index++) {
      SchemaElement child = descendants.next();
      String childType = type;
      if (SqlTypes.isStruct(type)) {
        childType =
            children.stream()
                .filter(field -> field.name().equalsIgnoreCase(child.getName()))
                .map(Column::type)
                .findFirst()
                .orElse(DROPPED_TYPE);
      } else if (element.getRepetition_type() == FieldRepetitionType.REPEATED) {
        childType = index < children.size() ? children.get(index).type() : DROPPED_TYPE;
      }
      annotateField(child, descendants, childType);
    }
  }

  private static void annotateLeaf(SchemaElement leaf, String type) {
    if (leaf.getType() == Type.BYTE_ARRAY && type.equals("VARCHAR")) {
      leaf.setConverted_type(ConvertedType.UTF8)
          .setLogicalType(LogicalType.STRING(new StringType()));
    } else if (type.equals("BLOB")) {
      leaf.unsetConverted_type();
      leaf.unsetLogicalType();
    } else if (leaf.isSetLogicalType() && leaf.getLogicalType().isSetTIMESTAMP()) {
      leaf.getLogicalType().getTIMESTAMP().setIsAdjustedToUTC(type.equals(SqlTypes.TIMESTAMPTZ));
    }
  }

  /** Returns the expression that reads {@code column} from a field with annotated leaves. */
  static String formatValue(ParquetField field, Column column) {
    String value = Sql.quoteIdentifier(column.name());
    String readType = getReadType(field, column.type());
    return readType.equals(column.type())
        ? value
        : formatInstants("CAST(" + value + " AS " + readType + ")", column.type());
  }

  private static String getReadType(ParquetField field, String type) {
    return field.elements().stream().anyMatch(IcebergAnnotations::isLegacyTimestamp)
        ? removeTimeZones(type)
        : type;
  }

  /** These forms have no annotation for an instant, so DuckDB reads them as local times. */
  private static boolean isLegacyTimestamp(SchemaElement element) {
    return element.getType() == Type.INT96
        || (!element.isSetLogicalType()
            && (element.getConverted_type() == ConvertedType.TIMESTAMP_MICROS
                || element.getConverted_type() == ConvertedType.TIMESTAMP_MILLIS));
  }

  private static String removeTimeZones(String type) {
    return type.equals(SqlTypes.TIMESTAMPTZ)
        ? "TIMESTAMP"
        : SqlTypes.mapChildren(type, IcebergAnnotations::removeTimeZones);
  }

  /** Rebuilds {@code value} with an instant, counted from the epoch, where {@code type} has one. */
  private static String formatInstants(String value, String type) {
    if (type.equals(SqlTypes.TIMESTAMPTZ)) {
      return "make_timestamptz(epoch_us(" + value + "))";
    }
    if (removeTimeZones(type).equals(type)) {
      return value;
    }
    List<Column> children = SqlTypes.listChildren(type);
    if (SqlTypes.isList(type)) {
      return String.format(
          "list_transform(%s, lambda item: %s)",
          value, formatInstants("item", children.get(0).type()));
    }
    if (!SqlTypes.isStruct(type)) {
      return "map_from_entries("
          + formatInstants("map_entries(" + value + ")", SqlTypes.formatStruct(children) + "[]")
          + ")";
    }
    return children.stream()
        .map(
            child -> {
              String name = Sql.quoteLiteral(child.name());
              return name
                  + ": "
                  + formatInstants("struct_extract(" + value + ", " + name + ")", child.type());
            })
        .collect(Collectors.joining(", ", "CASE WHEN " + value + " IS NOT NULL THEN {", "} END"));
  }
}
