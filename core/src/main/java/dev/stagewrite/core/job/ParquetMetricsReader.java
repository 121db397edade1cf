package dev.stagewrite.core.job;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.PartitionTransform;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Derives {@link FileMetrics} from a Parquet footer. What the footer does not prove stays unknown.
 */
final class ParquetMetricsReader {
  private static final int MAXIMUM_BOUND_BYTES = 256;

  private final Payload file;
  private final Schema schema;
  private final FileMetaData footer;
  private final Map<Integer, FileMetrics.Column> columns = new LinkedHashMap<>();
  private int nextLeafIndex;

  /**
   * The required fields above the next leaf, itself included, that the file declares optional. The
   * key is the definition level of a NULL in the field.
   */
  private final Map<Integer, Integer> uncheckedFieldIds = new LinkedHashMap<>();

  /** Refuses a file with a column whose field id or type is not that of {@code schema}. */
  ParquetMetricsReader(Payload file, Schema schema) {
    this.file = file;
    this.schema = schema;
    this.footer = FooterReader.readFooter(file.getSizeBytes(), file::slice);
    Iterator<SchemaElement> elements = footer.schema.iterator();
    readChildren(elements.next(), schema.asStruct(), elements, false, 0);
  }

  FileMetrics toMetrics(List<@Nullable ByteBuffer> partition) {
    return new FileMetrics(
        footer.num_rows,
        partition,
        List.copyOf(columns.values()),
        listChunks(0).stream().map(ParquetMetricsReader::getOffset).sorted().toList());
  }

  private static long getOffset(ColumnMetaData chunk) {
    return chunk.dictionary_page_offset > 0
        ? Math.min(chunk.dictionary_page_offset, chunk.data_page_offset)
        : chunk.data_page_offset;
  }

  /** Returns the value that the statistics prove for every row, or refuses the file. */
  @Nullable Object derivePartitionValue(PartitionField field) {
    return derivePartitionValue(
        field,
        () -> {
          throw StagewriteException.ofInvalidInput(
              "The statistics of column '%s' do not show that all rows of the file have one value of partition field '%s'. Write one file for each partition, or pass the partition values",
              schema.findColumnName(field.sourceId()), field.name());
        });
  }

  /**
   * Returns the value that the statistics prove for every row, or else that of {@code fallback}.
   */
  @Nullable Object derivePartitionValue(PartitionField field, Supplier<@Nullable Object> fallback) {
    FileMetrics.Column column = columns.get(field.sourceId());
    String name = schema.findColumnName(field.sourceId());
    Long nullCount = column == null ? null : column.nullCount();
    if (field.transform().isVoid()
        || column == null
        || (nullCount != null && nullCount == footer.num_rows)) {
      return null;
    }
    if (nullCount != null
        && nullCount == 0
        && column.lowerBound() != null
        && (field.transform().preservesOrder()
            || column.lowerBound().equals(column.upperBound()))) {
      Type type = schema.findType(field.sourceId());
      PartitionTransform transform = new PartitionTransform(field, name, type);
      Object value =
          transform.applyTransform(Conversions.fromByteBuffer(type, column.lowerBound()));
      if (value.equals(
          transform.applyTransform(Conversions.fromByteBuffer(type, column.upperBound())))) {
        return value;
      }
    }
    return fallback.get();
  }

  boolean hasColumn(int fieldId) {
    return columns.containsKey(fieldId);
  }

  private void readChildren(
      SchemaElement parent,
      Type.NestedType parentType,
      Iterator<SchemaElement> elements,
      boolean isInRepeatedField,
      int parentLevel) {
    Set<Types.NestedField> missingFields = new LinkedHashSet<>(parentType.fields());
    for (int index = 0; index < parent.num_children; index++) {
      SchemaElement element = elements.next();
      boolean isRepeated =
          isInRepeatedField || element.repetition_type == FieldRepetitionType.REPEATED;
      int level = parentLevel + (element.repetition_type == FieldRepetitionType.REQUIRED ? 0 : 1);
      // The repeated group that holds a list's element or a map's entries is not a field.
      if (!element.isSetType()
          && !element.isSetField_id()
          && element.repetition_type == FieldRepetitionType.REPEATED
          && !parentType.isStructType()) {
        readChildren(element, parentType, elements, true, level);
        missingFields.clear();
        continue;
      }
      Types.NestedField field = element.isSetField_id() ? parentType.field(element.field_id) : null;
      Type type = field == null ? null : field.type();
      if (type == null
          || !(element.isSetType() ? hasType(element, type) : hasGroupType(element, type))) {
        throw StagewriteException.ofInvalidInput(
            "Parquet column '%s' does not have the field id and type of a column of the job. It is %s; expected one of %s",
            element.name, element, parentType);
      }
      missingFields.remove(field);
      if (schema.findField(element.field_id).isRequired()
          && element.repetition_type == FieldRepetitionType.OPTIONAL) {
        uncheckedFieldIds.put(parentLevel, element.field_id);
      }
      if (!element.isSetType()) {
        readChildren(element, type.asNestedType(), elements, isRepeated, level);
      } else {
        int leafIndex = nextLeafIndex++;
        if (!isRepeated) {
          columns.put(element.field_id, readColumn(element.field_id, type, leafIndex));
        }
        checkRequiredFields(leafIndex, level, isRepeated);
      }
    }
    checkMissingFields(missingFields);
  }

  /** Readers take a missing optional field for NULL, but disagree on a required one. */
  private void checkMissingFields(Set<Types.NestedField> missingFields) {
    for (Types.NestedField field : missingFields) {
      if (field.isRequired() && field.initialDefault() == null) {
        throw StagewriteException.ofInvalidInput(
            "The Parquet file lacks the required column '%s' (fieldId=%d)",
            schema.findColumnName(field.fieldId()), field.fieldId());
      }
    }
  }

  /** Checks {@link #uncheckedFieldIds}. A NULL count does not say at which depth the NULLs are. */
  private void checkRequiredFields(int leafIndex, int maximumLevel, boolean isRepeated) {
    if (uncheckedFieldIds.isEmpty()) {
      return;
    }
    DefinitionLevelReader reader = new DefinitionLevelReader(file, maximumLevel, isRepeated);
    for (ColumnMetaData chunk : listChunks(leafIndex)) {
      if (isRepeated
          || !chunk.isSetStatistics()
          || !chunk.statistics.isSetNull_count()
          || chunk.statistics.null_count != 0) {
        try {
          reader.readChunk(chunk, getOffset(chunk));
        } catch (IOException | RuntimeException e) {
          throw new StagewriteException(
              ErrorCode.INVALID_INPUT,
              "Cannot check Parquet column %s for NULLs in a required field: %s. Declare the field REQUIRED in the file"
                  .formatted(chunk.path_in_schema, e),
              e);
        }
      }
    }
    uncheckedFieldIds.forEach(
        (level, fieldId) -> {
          if (reader.hasLevel(level)) {
            throw StagewriteException.ofInvalidInput(
                "Column '%s' is required, but the Parquet file has a NULL in it",
                schema.findColumnName(fieldId));
          }
        });
    uncheckedFieldIds.clear();
  }

  private FileMetrics.Column readColumn(int fieldId, Type type, int leafIndex) {
    List<ColumnMetaData> chunks = listChunks(leafIndex);
    // Without a column order the bounds are undefined. Floating-point bounds say nothing about NaN,
    // and readers disagree on the order of UUIDs.
    boolean hasBounds =
        footer.isSetColumn_orders()
            && footer.column_orders.get(leafIndex).isSetTYPE_ORDER()
            && type.typeId() != Type.TypeID.FLOAT
            && type.typeId() != Type.TypeID.DOUBLE
            && type.typeId() != Type.TypeID.UUID;
    boolean hasNullCount = true;
    long nullCount = 0;
    List<Object> bounds = new ArrayList<>();
    for (ColumnMetaData chunk : chunks) {
      Statistics statistics = chunk.isSetStatistics() ? chunk.statistics : new Statistics();
      hasNullCount &= statistics.isSetNull_count();
      nullCount += statistics.null_count;
      if (statistics.isSetMin_value()
          && statistics.isSetMax_value()
          && Math.max(statistics.min_value.remaining(), statistics.max_value.remaining())
              < MAXIMUM_BOUND_BYTES) {
        bounds.add(decodeBound(chunk, type, statistics.min_value));
        bounds.add(decodeBound(chunk, type, statistics.max_value));
      } else {
        hasBounds &= statistics.null_count == chunk.num_values;
      }
    }
    hasBounds &= !bounds.isEmpty();
    Comparator<Object> order = Comparators.forType(type.asPrimitiveType());
    return new FileMetrics.Column(
        fieldId,
        chunks.stream().mapToLong(chunk -> chunk.total_compressed_size).sum(),
        chunks.stream().mapToLong(chunk -> chunk.num_values).sum(),
        hasNullCount ? nullCount : null,
        null,
        hasBounds ? Conversions.toByteBuffer(type, Collections.min(bounds, order)) : null,
        hasBounds ? Conversions.toByteBuffer(type, Collections.max(bounds, order)) : null);
  }

  private List<ColumnMetaData> listChunks(int leafIndex) {
    return footer.row_groups.stream()
        .filter(group -> group.num_rows > 0)
        .map(group -> group.columns.get(leafIndex).meta_data)
        .toList();
  }

  private static Object decodeBound(ColumnMetaData chunk, Type type, ByteBuffer bound) {
    return type instanceof Types.DecimalType decimal && chunk.type.name().startsWith("INT")
        ? BigDecimal.valueOf(
            Conversions.<Long>fromByteBuffer(Types.LongType.get(), bound), decimal.scale())
        : Conversions.fromByteBuffer(type, bound);
  }

  private static boolean hasGroupType(SchemaElement group, Type type) {
    if (group.converted_type == ConvertedType.LIST
        || (group.isSetLogicalType() && group.logicalType.isSetLIST())) {
      return type.isListType();
    }
    boolean isMap =
        group.converted_type == ConvertedType.MAP
            || (group.isSetLogicalType() && group.logicalType.isSetMAP());
    return isMap ? type.isMapType() : type.isStructType();
  }

  private static boolean hasType(SchemaElement element, Type type) {
    ConvertedType annotation = element.converted_type;
    if (annotation == ConvertedType.DECIMAL || type instanceof Types.DecimalType) {
      return annotation == ConvertedType.DECIMAL
          && type instanceof Types.DecimalType decimal
          && element.scale == decimal.scale()
          && element.precision <= decimal.precision();
    }
    boolean isTimestamp = element.isSetLogicalType() && element.logicalType.isSetTIMESTAMP();
    boolean isSignedInteger =
        annotation == null ? !element.isSetLogicalType() : annotation.name().startsWith("INT_");
    return switch (element.type) {
      case BOOLEAN -> type instanceof Types.BooleanType;
      case INT32 ->
          type instanceof Types.DateType
              ? annotation == ConvertedType.DATE
              : isSignedInteger
                  && (type instanceof Types.IntegerType || type instanceof Types.LongType);
      case INT64 ->
          switch (type.typeId()) {
            case LONG -> isSignedInteger;
            case TIME ->
                annotation == ConvertedType.TIME_MICROS
                    || (element.isSetLogicalType()
                        && element.logicalType.isSetTIME()
                        && element.logicalType.getTIME().unit.isSetMICROS());
            case TIMESTAMP ->
                isTimestamp
                    ? element.logicalType.getTIMESTAMP().unit.isSetMICROS()
                    : annotation == ConvertedType.TIMESTAMP_MICROS;
            case TIMESTAMP_NANO ->
                isTimestamp && element.logicalType.getTIMESTAMP().unit.isSetNANOS();
            default -> false;
          };
      case INT96 -> false;
      case FLOAT -> type instanceof Types.FloatType || type instanceof Types.DoubleType;
      case DOUBLE -> type instanceof Types.DoubleType;
      case BYTE_ARRAY -> type instanceof Types.StringType || type instanceof Types.BinaryType;
      case FIXED_LEN_BYTE_ARRAY ->
          type instanceof Types.FixedType fixed
              ? element.type_length == fixed.length()
              : type instanceof Types.UUIDType && element.type_length == 16;
    };
  }
}
