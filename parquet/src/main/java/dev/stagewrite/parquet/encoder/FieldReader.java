package dev.stagewrite.parquet.encoder;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.NumberConverter;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.engine.ColumnSource;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Reads one field of the table from the vectors of a result, and splits nested values into leaf
 * columns.
 */
final class FieldReader {
  private final Types.NestedField field;
  private final String name;
  private final @Nullable SqlType source;
  private final int sourceIndex;
  private final int repetitionLevel;
  private final int nullDefinitionLevel;
  private final @Nullable VectorReader leaf;
  private final List<FieldReader> children;
  private long @Nullable [] validity;
  private long[] listRanges = new long[0];
  private byte[] zeroLevels = new byte[0];

  /** Receives the entries of each leaf column. */
  @FunctionalInterface
  interface LeafConsumer {
    void acceptLeaf(VectorReader reader, Entries entries);
  }

  /** A null {@code source} is a field that the result lacks, or whose type is NULL. */
  private FieldReader(
      ParquetSchema schema,
      Types.NestedField field,
      String name,
      @Nullable SqlType source,
      int sourceIndex,
      int repetitionLevel,
      int nullDefinitionLevel) {
    this.field = field;
    this.name = name;
    this.source = source;
    this.sourceIndex = sourceIndex;
    this.repetitionLevel = repetitionLevel;
    this.nullDefinitionLevel = nullDefinitionLevel;
    Type type = field.type();
    if (source != null && !canStore(type, source)) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' has type %s; expected a type that converts to %s without loss",
          name,
          source.getChildren().isEmpty()
              ? ColumnTypes.toPrimitiveType(name, source)
              : source.getKind().name().toLowerCase(Locale.ROOT),
          type);
    }
    int step = type.isStructType() ? 0 : 1;
    leaf =
        type.isPrimitiveType() ? new VectorReader(schema.getLeaf(field.fieldId()), source) : null;
    children =
        type.isPrimitiveType()
            ? List.of()
            : matchFields(
                schema,
                type.asNestedType().fields(),
                name + ".",
                source == null ? List.of() : source.getChildren(),
                repetitionLevel + step,
                getDefinitionLevel() + step);
  }

  /**
   * Matches the columns of a result to the table's by name, ignoring case. A column that the result
   * lacks is NULL.
   */
  static List<FieldReader> matchColumns(
      ParquetSchema schema, List<Types.NestedField> fields, List<SqlType.Field> columns) {
    return matchFields(schema, fields, "", columns, 0, 0);
  }

  private static List<FieldReader> matchFields(
      ParquetSchema schema,
      List<Types.NestedField> fields,
      String prefix,
      List<SqlType.Field> sources,
      int repetitionLevel,
      int definitionLevel) {
    ColumnTypes.checkDistinctNames(prefix, sources);
    Map<String, Integer> unmatched = new LinkedHashMap<>();
    sources.forEach(
        source -> unmatched.put(source.name().toLowerCase(Locale.ROOT), unmatched.size()));
    List<FieldReader> readers = new ArrayList<>();
    for (Types.NestedField field : fields) {
      int index =
          Objects.requireNonNullElse(unmatched.remove(field.name().toLowerCase(Locale.ROOT)), -1);
      SqlType source =
          index < 0 || sources.get(index).type().getKind() == Kind.NULL
              ? null
              : sources.get(index).type();
      readers.add(
          new FieldReader(
              schema,
              field,
              prefix + field.name(),
              source,
              index,
              repetitionLevel,
              definitionLevel));
    }
    if (!unmatched.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' is not in the job's schema; expected one of %s",
          prefix + sources.get(unmatched.values().iterator().next()).name(),
          fields.stream().map(Types.NestedField::name).toList());
    }
    return readers;
  }

  private boolean canStore(Type type, SqlType source) {
    return switch (source.getKind()) {
      case STRUCT -> type.isStructType();
      case MAP -> type.isMapType();
      case LIST, ARRAY -> type.isListType();
      case BLOB -> type.typeId() == Type.TypeID.BINARY || type.typeId() == Type.TypeID.FIXED;
      default -> {
        Type sourceType = ColumnTypes.toPrimitiveType(name, source);
        yield type.isPrimitiveType()
            && (TypeUtil.isPromotionAllowed(sourceType, type.asPrimitiveType())
                || SchemaAssigner.differsInTimeUnit(sourceType, type)
                || NumberConverter.needsConversion(sourceType, type));
      }
    };
  }

  private int getDefinitionLevel() {
    return nullDefinitionLevel + (field.isOptional() ? 1 : 0);
  }

  /**
   * Binds this field to its vector among {@code vectors}, and returns the size of its values in
   * bytes.
   */
  long loadVector(IntFunction<ByteBuffer> vectors, int count) {
    if (source == null || count == 0) {
      loadNulls(count);
      return 0;
    }
    ByteBuffer vector = vectors.apply(sourceIndex);
    validity = null;
    if (NativeFunction.VECTOR_GET_VALIDITY.call(vector, (long) count) instanceof ByteBuffer mask) {
      long[] words = readLongs(mask, (count + 63) / 64);
      validity = hasNulls(words, count) ? words : null;
    }
    if (leaf != null) {
      return leaf.loadVector(vector, count, validity);
    }
    if (field.type().isStructType()) {
      return loadVectors(children, getStructFields(vector), count);
    }
    if (source.getKind() == Kind.ARRAY) {
      int length = source.getArrayLength();
      listRanges = new long[2 * count];
      Arrays.setAll(listRanges, index -> index % 2 == 0 ? (long) index / 2 * length : length);
      return loadVectors(
          children,
          index -> NativeFunction.ARRAY_VECTOR_GET_CHILD.callForBuffer(vector),
          Math.multiplyExact(count, length));
    }
    listRanges =
        readLongs(NativeFunction.VECTOR_GET_DATA.callForBuffer(vector, 16L * count), 2 * count);
    ByteBuffer elements = NativeFunction.LIST_VECTOR_GET_CHILD.callForBuffer(vector);
    return loadVectors(
        children,
        field.type().isMapType() ? getStructFields(elements) : index -> elements,
        Math.toIntExact(NativeFunction.LIST_VECTOR_GET_SIZE.callForLong(vector)));
  }

  /** A vector often has a validity mask, but no NULL. */
  private static boolean hasNulls(long[] validity, int count) {
    long allWords = validity[validity.length - 1] | ~(-1L >>> (64 * validity.length - count));
    for (int index = 0; index < validity.length - 1; index++) {
      allWords &= validity[index];
    }
    return allWords != -1L;
  }

  static long loadVectors(List<FieldReader> readers, IntFunction<ByteBuffer> vectors, int count) {
    long sizeBytes = 0;
    for (FieldReader reader : readers) {
      sizeBytes += reader.loadVector(vectors, count);
    }
    return sizeBytes;
  }

  /** Returns the bytes of the loaded values from {@code start} to before {@code end}. */
  static long measureRange(List<FieldReader> readers, int start, int end) {
    long sizeBytes = 0;
    for (FieldReader reader : readers) {
      sizeBytes += reader.measureValues(start, end);
    }
    return sizeBytes;
  }

  private long measureValues(int start, int end) {
    if (leaf != null && !leaf.isString()) {
      return (long) Long.BYTES * (end - start);
    }
    long sizeBytes = 0;
    for (int index = start; index < end; index++) {
      if (validity != null && (validity[index >>> 6] >>> index & 1) == 0) {
        continue;
      }
      if (leaf != null) {
        sizeBytes += leaf.getStringLength(index);
      } else if (field.type().isStructType()) {
        sizeBytes += measureRange(children, index, index + 1);
      } else {
        int offset = (int) listRanges[2 * index];
        sizeBytes += measureRange(children, offset, offset + (int) listRanges[2 * index + 1]);
      }
    }
    return sizeBytes;
  }

  private static IntFunction<ByteBuffer> getStructFields(ByteBuffer vector) {
    return index -> NativeFunction.STRUCT_VECTOR_GET_CHILD.callForBuffer(vector, (long) index);
  }

  private static long[] readLongs(ByteBuffer buffer, int count) {
    long[] values = new long[count];
    buffer.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(values);
    return values;
  }

  /** Passes the entries of each leaf below this field, for the given entries of its parent. */
  void readLeaves(Entries parent, LeafConsumer consumer) {
    Entries entries = validity == null ? parent : parent.removeNulls(validity, nullDefinitionLevel);
    if (field.isRequired() && !Arrays.equals(entries.indexes(), parent.indexes())) {
      throw refuseNull();
    }
    if (leaf != null) {
      consumer.acceptLeaf(leaf, entries);
      return;
    }
    if (!field.type().isStructType()) {
      entries = entries.expandLists(listRanges, repetitionLevel + 1, getDefinitionLevel());
    }
    for (FieldReader child : children) {
      child.readLeaves(entries, consumer);
    }
  }

  private StagewriteException refuseNull() {
    return StagewriteException.ofInvalidInput(
        "Column '%s' is required, but has a NULL value", name);
  }

  /** As {@link #readLeaves}, for the {@code rowCount} rows of the slice of {@code columns}. */
  void readSlice(ColumnSource columns, int rowCount, LeafConsumer consumer) {
    if (source == null) {
      loadNulls(rowCount);
      readLeaves(Entries.ofRange(0, rowCount), consumer);
      return;
    }
    VectorReader reader = Objects.requireNonNull(leaf, name);
    columns.readColumn(
        sourceIndex,
        block -> {
          if (block.hasNulls() && field.isRequired() && hasNullRow(block)) {
            throw refuseNull();
          }
          reader.loadBlock(columns, sourceIndex, block);
          // A top-level column has no repetition levels, and a NULL has the definition level 0.
          zeroLevels =
              zeroLevels.length < block.rowCount() ? new byte[block.rowCount()] : zeroLevels;
          consumer.acceptLeaf(
              reader,
              new Entries(
                  block.rowCount(), block.indexes(), zeroLevels, zeroLevels, block.isDense()));
        });
  }

  private static boolean hasNullRow(ColumnSource.Block block) {
    return Arrays.stream(block.indexes(), 0, block.rowCount()).anyMatch(index -> index < 0);
  }

  private void loadNulls(int count) {
    validity = new long[(count + 63) / 64];
  }

  boolean containsField(int fieldId) {
    return field.fieldId() == fieldId
        || children.stream().anyMatch(child -> child.containsField(fieldId));
  }
}
