package dev.stagewrite.input.text.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.input.text.CanonicalText;
import dev.stagewrite.input.text.PlainValues;
import dev.stagewrite.input.text.RecordBuffer;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.ValueConversions;
import dev.stagewrite.input.text.ValueFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts JSON values to text that DuckDB casts exactly. Inside a list or a struct every scalar
 * becomes a JSON string, because DuckDB passes JSON numbers through a double.
 */
final class JsonValueConverter {
  private static final Pattern AMBIGUOUS_COMMA_PATTERN = Pattern.compile("[-−+]?\\d{1,3},\\d{3}");
  private static final Pattern ESCAPE_PATTERN = Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|.)");

  private final TextFile file;
  private final TextOptions options;
  private final Set<String> declaredNames;
  private final JsonLines lines;
  private final String timeZone;
  private final List<List<String>> canonicalPaths;
  private final Map<SqlType, Map<String, Integer>> indexesByStruct = new HashMap<>();

  JsonValueConverter(TextFile file, JsonLines lines, TextFormat format) {
    this.file = file;
    options = file.getOptions();
    declaredNames = Set.copyOf(options.listDeclaredColumns());
    this.lines = lines;
    timeZone = format.timeZone();
    canonicalPaths = format.canonicalPaths();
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
      checkUnicode(column, kind == SqlType.Kind.JSON ? decodeEscapes(text) : text);
      return text;
    }
    if (token == JsonToken.VALUE_STRING) {
      checkString(column, type, text);
    }
    if (!canonicalPaths.isEmpty()
        && CanonicalText.isRespelled(type, text)
        && canonicalPaths.contains(getPath(parser))) {
      // An error row would be missing from this statement, and be no error for another.
      throw file.createFailure(
          lines.getOffset(), CanonicalText.describeAmbiguity(options, column, text));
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
            && !declaredNames.contains(column.name()))) {
      throw new JsonLines.MismatchException(
          ValueConversions.describeMismatch(
              options, column, text, column.type().getChildren().isEmpty() ? value : null));
    }
    return spelling;
  }

  /** Returns the folded names of the column and the fields that have the current value. */
  private static List<String> getPath(JsonParser parser) {
    List<String> path = new ArrayList<>();
    for (JsonStreamContext context = parser.getParsingContext();
        !context.inRoot();
        context = context.getParent()) {
      path.add(
          0, context.inArray() ? TextFormat.ELEMENT : SqlTypes.foldName(context.getCurrentName()));
    }
    return path;
  }

  /** Refuses a string that is a number or a boolean only by a guess. */
  private void checkString(Column column, SqlType type, String text) throws IOException {
    boolean isNumber =
        type.isInteger() || type.isFloatingPoint() || type.getKind() == SqlType.Kind.DECIMAL;
    if ((isNumber || type.equals(SqlType.BOOLEAN)) && !declaredNames.contains(column.name())) {
      throw new JsonLines.MismatchException(
          "column '%s' has the string '%s' among values of type %s. Pass %s (or the type that converts it)"
              .formatted(
                  column.name(),
                  RecordBuffer.abbreviateText(text),
                  type,
                  options.formatTypeArgument(column.name(), "VARCHAR")));
    }
    if (isNumber && text.indexOf(',') >= 0 && AMBIGUOUS_COMMA_PATTERN.matcher(text).matches()) {
      throw new JsonLines.MismatchException(
          "column '%s' is ambiguous: the comma of '%s' may mark thousands or decimals. Pass %s, and convert it in the query"
              .formatted(
                  column.name(), text, options.formatTypeArgument(column.name(), "VARCHAR")));
    }
  }

  /** Replaces the escapes of {@code json} that have a character's number. */
  private static String decodeEscapes(String json) {
    return json.contains("\\u")
        ? ESCAPE_PATTERN
            .matcher(json)
            .replaceAll(
                escape ->
                    escape.group(1) == null
                        ? "_"
                        : Matcher.quoteReplacement(
                            String.valueOf((char) HexFormat.fromHexDigits(escape.group(1)))))
        : json;
  }

  /** An escape can spell half of a surrogate pair, which UTF-8 cannot encode. */
  private void checkUnicode(Column column, String text) throws IOException {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new JsonLines.MismatchException(
            "column '%s' has a string with an unpaired surrogate. Correct it, or pass %s"
                .formatted(column.name(), options.formatArgument("error-column=NAME")));
      }
      index += Character.charCount(codePoint);
    }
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
