package dev.stagewrite.core;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/** JSON encoding of messages. {@link RecordFormat} encodes stored records. */
public final class Json {
  /**
   * The shared mapper. It omits null properties and ignores unknown ones. It reads strings and
   * names of any length, since it writes them.
   */
  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxStringLength(Integer.MAX_VALUE)
                          .maxNameLength(Integer.MAX_VALUE)
                          .build())
                  .build())
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .build();

  /** Reads stored values, whose meaning a process must know in full. */
  public static final ObjectReader STRICT_READER =
      MAPPER.reader().with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private Json() {}

  /** Encodes a value as UTF-8 JSON. */
  public static byte[] encodeValue(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Decodes UTF-8 JSON; malformed content is invalid input. */
  public static <T> T decodeValue(byte[] content, Class<T> type) {
    try {
      T value = MAPPER.readValue(content, type);
      if (value == null) {
        throw new IOException("the document is null");
      }
      return value;
    } catch (IOException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT, "Malformed " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  /**
   * Decodes a part of a stored record, such as its {@code producer}. It refuses an unknown
   * property, with an error that names {@code source}.
   */
  public static <T> T decodeTree(JsonNode tree, Class<T> type, Object source) {
    try {
      return STRICT_READER.treeToValue(tree, type);
    } catch (IOException | IllegalArgumentException e) {
      throw describeDecodingFailure(source, e);
    }
  }

  /** Returns the error for a stored value that could not be decoded. */
  public static StagewriteException describeDecodingFailure(Object source, Exception failure) {
    if (failure instanceof UnrecognizedPropertyException unknown) {
      return StagewriteException.of(
          ErrorCode.UNSUPPORTED_FORMAT,
          "Record %s has the property '%s', which this release does not know. Use the release that wrote it",
          source,
          unknown.getPropertyName());
    }
    return new StagewriteException(
        ErrorCode.CORRUPT_DATA,
        "Record " + source + " is corrupt: " + failure.getMessage(),
        failure);
  }
}
