package dev.stagewrite.engine;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stagewrite.core.StagewriteException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An object in the JSON that DuckDB serializes. Each key must be read or skipped by name, and
 * otherwise the object is refused. DuckDB omits keys that have their default value, so without this
 * check a renamed key would read as that default.
 */
public final class JsonObject {
  /** Allows for about 1,000 nested expressions, DuckDB's own limit. */
  private static final int MAXIMUM_NESTING_DEPTH = 3000;

  private static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder()
              .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxNestingDepth(MAXIMUM_NESTING_DEPTH).build())
              .build());

  private final JsonNode node;
  private final List<String> expectedKeys = new ArrayList<>();

  private JsonObject(JsonNode node) {
    this.node = node;
  }

  /**
   * Parses the result of a serializer. Text that cannot be parsed becomes a DuckDB error object.
   */
  public static JsonNode parseText(String text) {
    if (text.isBlank()) {
      // DuckDB returns no text for a constant whose bytes are not UTF-8.
      return createError(
          "DuckDB cannot serialize its plan, as for a BIT or BIGNUM literal; cast a string instead, such as '101'::BIT");
    }
    try {
      // A quote inside a string is escaped, so this matches only a folded NaN.
      return MAPPER.readTree(text.replace("\"value\":NAN", "\"value\":NaN"));
    } catch (JsonProcessingException e) {
      return createError("it is too complex to analyze: " + e.getOriginalMessage());
    }
  }

  private static JsonNode createError(String message) {
    return MAPPER.createObjectNode().put("error", true).put("error_message", message);
  }

  /** Converts {@code json} with {@code reader}, and fails if that left a key unread. */
  public static <T> T convertObject(JsonNode json, Function<JsonObject, T> reader) {
    JsonObject object = new JsonObject(json);
    if (!json.isObject()) {
      throw object.createFailure(
          "a value of type " + json.getNodeType() + " in place of an object");
    }
    T result = reader.apply(object);
    for (Map.Entry<String, JsonNode> entry : json.properties()) {
      if (!object.expectedKeys.contains(entry.getKey())) {
        throw object.createFailure("the unexpected key '" + entry.getKey() + "'");
      }
    }
    return result;
  }

  /** Returns the failure for an object that has {@code description}. */
  public StagewriteException createFailure(String description) {
    return StagewriteException.ofInvalidInput(
        "Unsupported SQL: DuckDB serializes a node of type '%s' with %s",
        node.path("type").asText(), description);
  }

  /** Accepts {@code keys}, whose values are redundant or irrelevant. */
  public void skipKeys(String... keys) {
    Collections.addAll(expectedKeys, keys);
  }

  public boolean hasKey(String key) {
    return node.hasNonNull(key);
  }

  /** Returns a value whose structure is not checked; a missing node if the key is absent. */
  public JsonNode readRaw(String key) {
    expectedKeys.add(key);
    return node.path(key);
  }

  /** Returns an empty text if the key is absent. */
  public String readText(String key) {
    return readRaw(key).asText("");
  }

  public boolean readBoolean(String key, boolean defaultValue) {
    return readRaw(key).asBoolean(defaultValue);
  }

  public long readLong(String key, long defaultValue) {
    return readRaw(key).asLong(defaultValue);
  }

  /** Returns -1 if the key is absent, or has one of DuckDB's reserved indexes near 2^64. */
  public int readIndex(String key) {
    JsonNode index = readRaw(key);
    return index.canConvertToInt() ? index.intValue() : -1;
  }

  /** Reads the name of a constant of {@code type}, with spaces or underscores. */
  public <E extends Enum<E>> E readEnum(String key, Class<E> type) {
    String name = readText(key);
    try {
      return Enum.valueOf(type, name.replace(' ', '_'));
    } catch (IllegalArgumentException e) {
      throw createFailure("the unexpected value '" + name + "' for the key '" + key + "'");
    }
  }

  public <E extends Enum<E>> E readEnum(String key, E defaultValue) {
    skipKeys(key);
    return hasKey(key) ? readEnum(key, defaultValue.getDeclaringClass()) : defaultValue;
  }

  public <T> T readObject(String key, Function<JsonObject, T> reader) {
    if (!hasKey(key)) {
      throw createFailure("no key '" + key + "'");
    }
    return convertObject(readRaw(key), reader);
  }

  public <T> @Nullable T readOptional(String key, Function<JsonObject, T> reader) {
    skipKeys(key);
    return hasKey(key) ? readObject(key, reader) : null;
  }

  /** Reads an array of objects; an empty list if the key is absent. */
  public <T> List<T> readList(String key, Function<JsonObject, T> reader) {
    return convertArray(readRaw(key), reader);
  }

  /** Reads an array of arrays of objects. */
  public <T> List<List<T>> readRows(String key, Function<JsonObject, T> reader) {
    return readRaw(key).valueStream().map(row -> convertArray(row, reader)).toList();
  }

  private static <T> List<T> convertArray(JsonNode array, Function<JsonObject, T> reader) {
    List<T> elements = new ArrayList<>(array.size());
    for (JsonNode element : array) {
      elements.add(convertObject(element, reader));
    }
    return List.copyOf(elements);
  }

  public List<String> readTexts(String key) {
    return readRaw(key).valueStream().map(JsonNode::asText).toList();
  }
}
