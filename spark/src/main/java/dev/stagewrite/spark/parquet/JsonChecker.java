package dev.stagewrite.spark.parquet;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Refuses text that DuckDB's JSON functions could not read from a column that is declared JSON. */
final class JsonChecker {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_TRAILING_COMMA, JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .build())
          .build();

  private JsonChecker() {}

  static void checkText(String text, String columnName) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      do {
        checkNextToken(parser);
      } while (!parser.getParsingContext().inRoot());
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "a second value follows the first");
      }
    } catch (JsonProcessingException e) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' is declared JSON, but a row holds other text: %s. Apply to_json, or remove the declaration",
          columnName, e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Jackson accepts unpaired surrogate escapes and {@code +INF}, which DuckDB refuses. */
  private static void checkNextToken(JsonParser parser) throws IOException {
    JsonToken token = parser.nextToken();
    if (token == null) {
      throw new JsonParseException(parser, "it is empty");
    }
    if (token.isNumeric() && parser.getText().startsWith("+")) {
      throw new JsonParseException(parser, "a number has a plus sign");
    }
    if ((token == JsonToken.VALUE_STRING || token == JsonToken.FIELD_NAME)
        && parser
            .getText()
            .codePoints()
            .anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw new JsonParseException(parser, "a string has an unpaired surrogate");
    }
  }
}
