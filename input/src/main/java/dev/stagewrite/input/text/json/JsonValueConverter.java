package dev.stagewrite.input.text.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.text.PlainValues;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.ValueConversions;
import dev.stagewrite.input.text.ValueFormat;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts JSON values to text that DuckDB casts exactly. Inside a list or a struct every scalar
 * becomes a JSON string, because DuckDB passes JSON numbers through a double.
 */
final class JsonValueConverter {
  private final TextOptions options;
  private final JsonLines lines;
  private final String timeZone;
  private final Map<SqlType, Map<String, Integer>> indexesByStruct = new HashMap<>();

  JsonValueConverter(TextOptions options, JsonLines lines, String timeZone) {
    this.options = options;
    this.lines = lines;
    this.timeZone = timeZone;
  }

  /**
   * Consumes the current value of {@code parser}, which is of {@code type} within {@code column}.
   */
  @Nullable String convertValue(JsonParser parser, Column column, SqlType type) throws IOException {
    JsonToken token = parser.currentToken();
    SqlType.Kind kind = type.getKind();
    if (token == JsonToken.VALUE_NULL) {
      return null;
    }
    if (kind == SqlType.Kind.STRUCT && token == JsonToken.START_OBJECT) {
      return convertObject(parser, column, type);
    }
    if (kind == SqlType.Kind.LIST && token == JsonToken.START_ARRAY) {
      return convertArray(parser, column, type.getChildren().get(0).type());
    }
    String text =
        token == JsonToken.VALUE_STRING && kind != SqlType.Kind.JSON
            ? parser.getText()
            : lines.readOriginalText(parser);
    if (kind == SqlType.Kind.VARCHAR || kind == SqlType.Kind.JSON) {
      return checkUnicode(column, text);
    }
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length > 0 && PlainValues.isPlain(type, bytes, 0, bytes.length, '.')) {
      return text;
    }
    ValueFormat.Value value = ValueFormat.parseStandardValue(text);
    String spelling = ValueConversions.convertValue(text, value, type, timeZone);
    if (spelling == null
        || (value != null
            && ValueConversions.lacksOffset(value, type)
            && options.findType(column.name()).isEmpty())) {
      throw new JsonLines.MismatchException(
          ValueConversions.describeMismatch(
              options, column, text, column.type().getChildren().isEmpty() ? value : null));
    }
    return spelling;
  }

  /** An escape can spell half of a surrogate pair, which UTF-8 cannot encode. */
  private String checkUnicode(Column column, String text) throws IOException {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw createMismatch(column, "a string with an unpaired surrogate");
      }
      index += Character.charCount(codePoint);
    }
    return text;
  }

  private String convertArray(JsonParser parser, Column column, SqlType elementType)
      throws IOException {
    StringBuilder json = new StringBuilder("[");
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      appendValue(
          json.append(json.length() > 1 ? "," : ""),
          convertValue(parser, column, elementType),
          elementType);
    }
    return json.append(']').toString();
  }

  private String convertObject(JsonParser parser, Column column, SqlType type) throws IOException {
    List<SqlType.Field> fields = type.getChildren();
    Map<String, Integer> indexes =
        indexesByStruct.computeIfAbsent(
            type, unused -> indexNames(fields.stream().map(SqlType.Field::name).toList()));
    @Nullable String[] values = new String[fields.size()];
    boolean[] isPresent = new boolean[fields.size()];
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      Integer index = indexes.get(key);
      if (index == null || isPresent[index]) {
        throw createMismatch(
            column,
            "the key '"
                + key
                + (index == null ? "', which its type " + column.type() + " lacks" : "' twice"));
      }
      isPresent[index] = true;
      parser.nextToken();
      values[index] = convertValue(parser, column, fields.get(index).type());
    }
    StringBuilder json = new StringBuilder();
    for (int index = 0; index < values.length; index++) {
      appendValue(json.append(index == 0 ? '{' : ','), fields.get(index).name(), SqlType.VARCHAR);
      appendValue(json.append(':'), values[index], fields.get(index).type());
    }
    return json.append('}').toString();
  }

  private static Map<String, Integer> indexNames(List<String> names) {
    Map<String, Integer> indexes = new HashMap<>();
    names.forEach(name -> indexes.put(name, indexes.size()));
    return indexes;
  }

  private static void appendValue(StringBuilder json, @Nullable String value, SqlType type) {
    if (value == null || !type.getChildren().isEmpty()) {
      json.append(value);
    } else {
      JsonStringEncoder.getInstance().quoteAsString(value, json.append('"'));
      json.append('"');
    }
  }

  private IOException createMismatch(Column column, String content) {
    return new JsonLines.MismatchException(
        "column '%s' has %s. To keep its original text, pass %s"
            .formatted(column.name(), content, options.formatTypeArgument(column.name(), "JSON")));
  }
}
