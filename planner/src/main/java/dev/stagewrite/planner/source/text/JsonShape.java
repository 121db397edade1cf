package dev.stagewrite.planner.source.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.text.RecordBuffer;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.ValueConversions;
import dev.stagewrite.input.text.ValueFormat;
import dev.stagewrite.input.text.ValueSample;
import dev.stagewrite.input.text.json.JsonLines;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values that a sample of JSON lines has at one path, from which their type follows. */
final class JsonShape {
  /** The limit of a CSV file. */
  private static final int MAXIMUM_COLUMN_COUNT = 2000;

  /** Objects with more distinct keys use them as data, as a map does, and stay JSON. */
  private static final int MAXIMUM_FIELD_COUNT = 200;

  /** Deeper values stay JSON, which bounds the size of a type. */
  private static final int MAXIMUM_DEPTH = 10;

  private static final Pattern ISO_PATTERN =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d([ T]\\d\\d:\\d\\d:\\d\\d.*)?");

  private static final Pattern SERIALIZED_PATTERN = Pattern.compile("^\\s*[\\[{]");

  private final int depth;

  /** The shape of the column that has this value. */
  private final JsonShape column;

  /** In the shape of a column, the number of its fields at any depth. */
  private int nestedFieldCount;

  private boolean hasTooManyFields;

  private final Set<Kind> kinds = EnumSet.noneOf(Kind.class);
  private final Map<String, JsonShape> fields = new LinkedHashMap<>();
  private final ValueSample scalars = new ValueSample();
  private @Nullable JsonShape element;

  private enum Kind {
    BOOLEAN,
    NUMBER,
    STRING,
    ARRAY,
    OBJECT,

    /** Anything that only the type JSON can hold. */
    OTHER
  }

  private JsonShape(@Nullable JsonShape parent) {
    depth = parent == null ? 0 : parent.depth + 1;
    column = parent == null || depth == 1 ? this : parent.column;
  }

  static TextSchema inferSchema(TextOptions options, TextSampler sampler) {
    JsonShape rows = new JsonShape(null);
    sampler
        .readParts(sampler.listParts(), file -> samplePart(sampler, file))
        .forEachRemaining(part -> rows.addShape(part.get()));
    // A row that spells a declared key in another case is malformed, and its reader reports it.
    List<String> declaredNames = options.listDeclaredColumns();
    rows.fields
        .keySet()
        .removeIf(
            key ->
                !declaredNames.contains(key)
                    && declaredNames.stream().anyMatch(name -> SqlTypes.isSameName(name, key)));
    options.listDeclaredColumns().forEach(rows::getField);
    if (rows.kinds.contains(Kind.OTHER) || !rows.hasUsableKeys()) {
      throw StagewriteException.ofInvalidInput(
          "The keys %s of JSON input '%s' cannot be columns: expected 1 to %d keys that are not empty and differ in more than case. For files without rows, pass %s",
          RecordBuffer.abbreviateText(rows.fields.keySet()),
          options.inputName(),
          MAXIMUM_COLUMN_COUNT,
          options.formatTypeArgument("COLUMN", "TYPE"));
    }
    List<Column> columns = new ArrayList<>();
    Map<String, String> ambiguities = new HashMap<>();
    Map<List<String>, TextSchema.Trait> traits = new HashMap<>();
    rows.fields.forEach(
        (name, shape) -> {
          SqlType type =
              options.findType(name).orElseGet(() -> shape.inferType(sampler.isComplete()));
          columns.add(new Column(name, type));
          if (options.findType(name).isEmpty()) {
            shape.addTraits(List.of(SqlTypes.foldName(name)), type, sampler.isComplete(), traits);
          }
          if (options.findType(name).isEmpty() && shape.mixesNumbersAndStrings()) {
            ambiguities.put(
                name,
                "Column '%s' of JSON input '%s' is ambiguous: it has both numbers and strings, which would be compared as text. Declare a numeric type, or keep the original values with %s"
                    .formatted(
                        name,
                        options.inputName(),
                        options.formatTypeArgument(
                            name, type.toString().replace(SqlType.NULL.toString(), "JSON"))));
          }
        });
    return new TextSchema(
        columns, ambiguities, Map.of(), Map.of(), traits, TextSchema.HeaderEvidence.CERTAIN);
  }

  private void addTraits(
      List<String> path,
      SqlType type,
      boolean isComplete,
      Map<List<String>, TextSchema.Trait> traits) {
    List<String> texts = scalars.listExamples().stream().map(ValueSample.Example::getText).toList();
    if (hasTooManyFields) {
      traits.put(path, TextSchema.Trait.TOO_MANY_FIELDS);
    } else if (ValueSummary.isCanonical(type, texts.stream(), isComplete)) {
      traits.put(path, TextSchema.Trait.CANONICAL_TEXT);
    } else if (texts.stream().anyMatch(SERIALIZED_PATTERN.asPredicate())) {
      traits.put(path, TextSchema.Trait.SERIALIZED_JSON);
    }
    boolean isStruct = type.getKind() == SqlType.Kind.STRUCT;
    for (SqlType.Field child : type.getChildren()) {
      String name = isStruct ? SqlTypes.foldName(child.name()) : TextSchema.ELEMENT;
      (isStruct ? getField(child.name()) : getElement())
          .addTraits(
              Stream.concat(path.stream(), Stream.of(name)).toList(),
              child.type(),
              isComplete,
              traits);
    }
  }

  private boolean mixesNumbersAndStrings() {
    return (kinds.contains(Kind.NUMBER) && kinds.contains(Kind.STRING))
        || (kinds.size() == 1
            && Stream.concat(fields.values().stream(), Stream.ofNullable(element))
                .anyMatch(JsonShape::mixesNumbersAndStrings));
  }

  private static JsonShape samplePart(TextSampler sampler, TextFile file) {
    JsonShape rows = new JsonShape(null);
    boolean keepsErrorRows = file.getOptions().findErrorColumn().isPresent();
    LongPredicate isSampled = sampler.createRowFilter(file.getInputFile());
    try (JsonLines lines = new JsonLines(file)) {
      // Too many keys refuse the input, and each further new key is slow to parse.
      while (!rows.kinds.contains(Kind.OTHER)
          && lines.readLine()
          && isSampled.test(lines.getOffset())) {
        // The start of a truncated line must not add a key or a kind of value.
        if (keepsErrorRows && lines.parseObject(JsonParser::skipChildren) != null) {
          continue;
        }
        String problem = lines.parseObject(rows::addValue);
        if (problem != null) {
          throw file.createFailure(lines.getOffset(), problem);
        }
      }
    }
    return rows;
  }

  private void addValue(JsonParser parser) throws IOException {
    if (depth > MAXIMUM_DEPTH || kinds.size() > 1) {
      kinds.add(Kind.OTHER);
      parser.skipChildren();
      return;
    }
    switch (parser.currentToken()) {
      case VALUE_NULL -> {}
      case VALUE_TRUE, VALUE_FALSE -> kinds.add(Kind.BOOLEAN);
      case START_OBJECT -> {
        kinds.add(Kind.OBJECT);
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
          parser.nextToken();
          getField(key).addValue(parser);
        }
      }
      case START_ARRAY -> {
        kinds.add(Kind.ARRAY);
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          getElement().addValue(parser);
        }
      }
      default -> {
        kinds.add(parser.currentToken().isNumeric() ? Kind.NUMBER : Kind.STRING);
        if (!scalars.isFull()) {
          byte[] text = parser.getText().getBytes(UTF_8);
          scalars.addValue(text, 0, text.length, false, 0);
        }
      }
    }
  }

  private JsonShape getField(String key) {
    JsonShape field = fields.get(key);
    if (field == null) {
      field = new JsonShape(this);
      if (depth > 0 && kinds.contains(Kind.OTHER)) {
        return createDetachedShape();
      } else if (fields.size() >= (depth == 0 ? MAXIMUM_COLUMN_COUNT : MAXIMUM_FIELD_COUNT)) {
        kinds.add(Kind.OTHER);
        if (depth > 0) {
          // The fields of a value that stays JSON are no part of the column's type.
          column.nestedFieldCount -= countFields();
          fields.clear();
        }
        return createDetachedShape();
      } else if (depth > 0 && ++column.nestedFieldCount > MAXIMUM_COLUMN_COUNT) {
        // A map of maps can have few keys at each level, but more fields than a query can hold.
        column.kinds.add(Kind.OTHER);
        column.hasTooManyFields = true;
      } else {
        fields.put(key, field);
      }
    }
    return field;
  }

  /** Returns a shape that skips its values, and whose fields count for no column. */
  private static JsonShape createDetachedShape() {
    JsonShape shape = new JsonShape(new JsonShape(null));
    shape.kinds.addAll(List.of(Kind.OBJECT, Kind.OTHER));
    return shape;
  }

  private int countFields() {
    return fields.size()
        + Stream.concat(fields.values().stream(), Stream.ofNullable(element))
            .mapToInt(JsonShape::countFields)
            .sum();
  }

  private JsonShape getElement() {
    if (element == null) {
      element = new JsonShape(this);
    }
    return element;
  }

  private void addShape(JsonShape later) {
    kinds.addAll(later.kinds);
    if (!scalars.isFull()) {
      scalars.addSample(later.scalars);
    }
    hasTooManyFields |= later.hasTooManyFields;
    later.fields.forEach((key, field) -> getField(key).addShape(field));
    if (later.element != null) {
      getElement().addShape(later.element);
    }
  }

  /** SQL names are not empty, and ignore case. */
  private boolean hasUsableKeys() {
    return !fields.isEmpty()
        && fields.keySet().stream()
                .filter(key -> !key.isEmpty() && key.indexOf('\0') < 0)
                .map(SqlTypes::foldName)
                .distinct()
                .count()
            == fields.size();
  }

  private SqlType inferType(boolean isComplete) {
    if (kinds.isEmpty()) {
      return SqlType.NULL;
    }
    SqlType json = SqlType.of(SqlType.Kind.JSON);
    return switch (kinds.size() == 1 ? kinds.iterator().next() : Kind.OTHER) {
      case BOOLEAN -> SqlType.BOOLEAN;
      case NUMBER -> inferNumberType(isComplete);
      case STRING -> inferStringType();
      case ARRAY -> SqlType.ofList(getElement().inferType(isComplete));
      case OBJECT ->
          hasUsableKeys()
              ? SqlType.ofStruct(
                  fields.entrySet().stream()
                      .map(
                          field ->
                              new SqlType.Field(
                                  field.getKey(), field.getValue().inferType(isComplete)))
                      .toList())
              : json;
      case OTHER -> json;
    };
  }

  private SqlType inferNumberType(boolean isComplete) {
    ValueSummary summary = new ValueSummary();
    scalars
        .listExamples()
        .forEach(example -> summary.addValue(ValueFormat.parseStandardValue(example.getText())));
    SqlType type = summary.inferType(isComplete);
    return type.equals(SqlType.VARCHAR) && summary.hasOnlyDecimalIntegers()
        ? SqlType.ofDecimal(Column.MAXIMUM_DECIMAL_PRECISION, 0)
        : type;
  }

  /** JSON has no dates, so strings of one ISO 8601 form stand for them. */
  private SqlType inferStringType() {
    ValueSummary summary = new ValueSummary();
    for (ValueSample.Example example : scalars.listExamples()) {
      String text = example.getText();
      ValueFormat.Value value =
          ISO_PATTERN.matcher(text).matches() ? ValueFormat.YMD.parseValue(text, false) : null;
      summary.addValue(
          value == null || ValueConversions.hasSubmicrosecondDigits(value) ? null : value);
    }
    return summary.isMixed() ? SqlType.VARCHAR : summary.inferType(true);
  }
}
