package dev.stagewrite.sql.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.ErrorMessages;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An error that DuckDB's parser or binder reports for a SQL text.
 *
 * @param type DuckDB's error class in lower case, such as {@code binder}
 */
public record SqlError(String type, String message, TextSpan span) {
  private static final Pattern LOCATION_PATTERN = Pattern.compile("\\[\\d+,(\\d+)]");

  /** Returns the error that the result of a serializer describes. */
  public static Optional<SqlError> find(JsonNode result) {
    if (!result.path("error").asBoolean()) {
      return Optional.empty();
    }
    Matcher location = LOCATION_PATTERN.matcher(result.path("location").asText());
    return Optional.of(
        new SqlError(
            result.path("error_type").asText().toLowerCase(Locale.ROOT),
            result.path("error_message").asText(),
            new TextSpan(
                result.path("position").asInt(-1),
                location.matches() ? Integer.parseInt(location.group(1)) : 0)));
  }

  public StagewriteException toException() {
    return StagewriteException.ofInvalidInput(
        "%s: %s",
        type.equals("internal")
            ? "Unsupported SQL, whose plan DuckDB cannot serialize (as for a CTE with USING KEY)"
            : "Invalid SQL",
        ErrorMessages.formatMessage(message));
  }
}
