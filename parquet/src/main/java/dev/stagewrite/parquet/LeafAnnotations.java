package dev.stagewrite.parquet;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Interprets the physical, converted and logical type of a primitive Parquet column. */
final class LeafAnnotations {
  private LeafAnnotations() {}

  /** Returns whether the only annotation is a logical type of a later Parquet release. */
  static boolean isUnknown(SchemaElement leaf) {
    return leaf.isSetLogicalType()
        && !isKnown(leaf.getLogicalType())
        && !leaf.isSetConverted_type();
  }

  private static boolean isKnown(LogicalType type) {
    return type.isSet()
        && (!type.isSetTIMESTAMP() || type.getTIMESTAMP().getUnit().isSet())
        && (!type.isSetTIME() || type.getTIME().getUnit().isSet());
  }

  /**
   * Returns an unnamed element with only the type of {@code leaf}. It has a logical type only where
   * no converted type is equivalent, because DuckDB ignores the others.
   */
  static SchemaElement normalizeLeaf(SchemaElement leaf) {
    SchemaElement element = new SchemaElement("").setType(leaf.getType());
    if (leaf.getType() == Type.FIXED_LEN_BYTE_ARRAY) {
      element.setType_length(leaf.getType_length());
    }
    LogicalType logical = leaf.getLogicalType();
    ConvertedType converted = leaf.getConverted_type();
    if (logical != null && isKnown(logical)) {
      converted = toConvertedType(logical);
      element.setLogicalType(converted == null ? logical : null);
    }
    if (logical != null && logical.isSetDECIMAL()) {
      element
          .setPrecision(logical.getDECIMAL().getPrecision())
          .setScale(logical.getDECIMAL().getScale());
    } else if (converted == ConvertedType.DECIMAL) {
      element.setPrecision(leaf.getPrecision()).setScale(leaf.getScale());
    }
    return converted == ConvertedType.INT_32 || converted == ConvertedType.INT_64
        ? element
        : element.setConverted_type(converted);
  }

  private static @Nullable ConvertedType toConvertedType(LogicalType type) {
    return switch (type.getSetField()) {
      case STRING, ENUM -> ConvertedType.UTF8;
      case JSON -> ConvertedType.JSON;
      case BSON -> ConvertedType.BSON;
      case DATE -> ConvertedType.DATE;
      case DECIMAL -> ConvertedType.DECIMAL;
      case INTEGER -> {
        boolean isSigned = type.getINTEGER().isIsSigned();
        yield switch (type.getINTEGER().getBitWidth()) {
          case 8 -> isSigned ? ConvertedType.INT_8 : ConvertedType.UINT_8;
          case 16 -> isSigned ? ConvertedType.INT_16 : ConvertedType.UINT_16;
          case 32 -> isSigned ? ConvertedType.INT_32 : ConvertedType.UINT_32;
          default -> isSigned ? ConvertedType.INT_64 : ConvertedType.UINT_64;
        };
      }
      default -> null;
    };
  }

  /** Returns the type in which DuckDB reads a result of {@link #normalizeLeaf}. */
  static SqlType getType(SchemaElement leaf) {
    if (leaf.getConverted_type() == ConvertedType.DECIMAL) {
      return leaf.getScale() >= 0 && leaf.getPrecision() >= Math.max(1, leaf.getScale())
          ? SqlType.ofDecimal(leaf.getPrecision(), leaf.getScale())
          : LeafType.UNSUPPORTED;
    }
    LogicalType logical = leaf.getLogicalType();
    if (logical != null && (logical.isSetGEOMETRY() || logical.isSetGEOGRAPHY())) {
      return SqlType.parse("GEOMETRY");
    }
    Kind kind =
        logical != null
            ? getKind(logical)
            : leaf.isSetConverted_type()
                ? getKind(leaf.getConverted_type())
                : getKind(leaf.getType());
    boolean fitsPhysicalType =
        logical == null
            || switch (logical.getSetField()) {
              case UUID, FLOAT16 -> leaf.getType() == Type.FIXED_LEN_BYTE_ARRAY;
              case TIMESTAMP -> leaf.getType() == Type.INT64;
              default -> true;
            };
    return kind == Kind.OTHER || !fitsPhysicalType ? LeafType.UNSUPPORTED : SqlType.of(kind);
  }

  private static Kind getKind(LogicalType type) {
    return switch (type.getSetField()) {
      case UNKNOWN -> Kind.NULL;
      case UUID -> Kind.UUID;
      case FLOAT16 -> Kind.FLOAT;
      case TIME ->
          type.getTIME().isIsAdjustedToUTC()
              ? Kind.TIMETZ
              : type.getTIME().getUnit().isSetNANOS() ? Kind.TIME_NS : Kind.TIME;
      case TIMESTAMP -> {
        boolean isInstant = type.getTIMESTAMP().isIsAdjustedToUTC();
        if (type.getTIMESTAMP().getUnit().isSetNANOS()) {
          yield isInstant ? Kind.TIMESTAMPTZ_NS : Kind.TIMESTAMP_NS;
        }
        yield isInstant ? Kind.TIMESTAMPTZ : Kind.TIMESTAMP;
      }
      default -> Kind.OTHER;
    };
  }

  private static Kind getKind(ConvertedType type) {
    return switch (type) {
      case INT_8 -> Kind.TINYINT;
      case INT_16 -> Kind.SMALLINT;
      case UINT_8 -> Kind.UTINYINT;
      case UINT_16 -> Kind.USMALLINT;
      case UINT_32 -> Kind.UINTEGER;
      case UINT_64 -> Kind.UBIGINT;
      case DATE -> Kind.DATE;
      case TIME_MILLIS, TIME_MICROS -> Kind.TIME;
      case TIMESTAMP_MILLIS, TIMESTAMP_MICROS -> Kind.TIMESTAMP;
      case INTERVAL -> Kind.INTERVAL;
      case UTF8, ENUM -> Kind.VARCHAR;
      case JSON -> Kind.JSON;
      default -> Kind.OTHER;
    };
  }

  private static Kind getKind(Type type) {
    return switch (type) {
      case BOOLEAN -> Kind.BOOLEAN;
      case INT32 -> Kind.INTEGER;
      case INT64 -> Kind.BIGINT;
      case INT96 -> Kind.TIMESTAMP;
      case FLOAT -> Kind.FLOAT;
      case DOUBLE -> Kind.DOUBLE;
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> Kind.BLOB;
    };
  }
}
