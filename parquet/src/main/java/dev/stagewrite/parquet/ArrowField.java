package dev.stagewrite.parquet;

import dev.stagewrite.engine.type.SqlType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * The parts of an Arrow field's type that its Parquet type may omit.
 *
 * @param durationScale the number of fractional digits of a duration's seconds; otherwise null
 * @param hasTimeZone null unless the field is a timestamp
 * @param hasNanoseconds whether the field is a timestamp in nanoseconds
 * @param isTime whether the field is a time of day, which has no time zone in Arrow
 * @param wideIntegerKind null unless the field is one of Polars' integers of 128 bits
 */
record ArrowField(
    String name,
    @Nullable Integer durationScale,
    @Nullable Boolean hasTimeZone,
    boolean hasNanoseconds,
    boolean isTime,
    SqlType.@Nullable Kind wideIntegerKind,
    List<ArrowField> children) {
  static final ArrowField UNKNOWN = new ArrowField("", null, null, false, false, null, List.of());

  private static final int CONTINUATION_MARKER = -1;

  /** Returns a struct of the columns of a Base64-encoded IPC schema message. */
  static ArrowField decodeSchema(String text) throws IOException {
    try {
      ByteBuffer buffer = ByteBuffer.wrap(Base64.getDecoder().decode(text));
      if (buffer.getInt() == CONTINUATION_MARKER) {
        buffer.position(2 * Integer.BYTES);
      }
      Schema schema = (Schema) Message.getRootAsMessage(buffer).header(new Schema());
      return new ArrowField(
          "", null, null, false, false, null, decodeFields(schema.fieldsVector(), 0));
    } catch (RuntimeException e) {
      // FlatBuffers does not validate its input.
      throw new IOException("its ARROW:schema metadata is malformed", e);
    }
  }

  private static List<ArrowField> decodeFields(Field.@Nullable Vector fields, int depth)
      throws IOException {
    FieldNode.checkDepth(depth);
    List<ArrowField> decoded = new ArrayList<>();
    for (int index = 0; fields != null && index < fields.length(); index++) {
      Field field = fields.get(index);
      decoded.add(
          new ArrowField(
              Objects.requireNonNullElse(field.name(), ""),
              field.typeType() == Type.Duration
                  ? 3 * ((Duration) field.type(new Duration())).unit()
                  : null,
              field.typeType() == Type.Timestamp
                  ? !Objects.toString(((Timestamp) field.type(new Timestamp())).timezone(), "")
                      .isEmpty()
                  : null,
              field.typeType() == Type.Timestamp
                  && ((Timestamp) field.type(new Timestamp())).unit() == TimeUnit.NANOSECOND,
              field.typeType() == Type.Time,
              findWideIntegerKind(field),
              decodeFields(field.childrenVector(), depth + 1)));
    }
    return decoded;
  }

  private static SqlType.@Nullable Kind findWideIntegerKind(Field field) {
    if (field.typeType() == Type.Int
        && field.type(new Int()) instanceof Int type
        && type.bitWidth() == 2 * Long.SIZE) {
      return type.isSigned() ? SqlType.Kind.HUGEINT : SqlType.Kind.UHUGEINT;
    }
    return null;
  }

  ArrowField getChild(int index) {
    return index < children.size() ? children.get(index) : UNKNOWN;
  }

  /** Returns a struct's field, which usually is the one at {@code index}. */
  ArrowField getChild(int index, String childName) {
    return getChild(index).name().equals(childName)
        ? getChild(index)
        : children.stream()
            .filter(child -> child.name().equals(childName))
            .findFirst()
            .orElse(UNKNOWN);
  }
}
