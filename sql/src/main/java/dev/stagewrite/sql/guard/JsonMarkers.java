package dev.stagewrite.sql.guard;

import dev.stagewrite.engine.JsonNumberFunction;

/** SQL that turns the numbers of a JSON document into marked strings, which keep their text. */
final class JsonMarkers {
  private JsonMarkers() {}

  /** Returns the marked text of {@code document}, which is NULL if it has no number to mark. */
  static String addMarkers(String document, JsonNumberFunction function) {
    return "%s(%s::VARCHAR)".formatted(function.getSqlName(), document);
  }

  /** Returns {@code value} as JSON, with the markers of {@code function}. */
  static String formatMarkedDocument(String value, JsonNumberFunction function) {
    return "coalesce(%s::JSON, %s::JSON)".formatted(addMarkers(value + "::JSON", function), value);
  }

  /** Returns the restored text of {@code value}, which is NULL if it has no marker. */
  static String removeMarkers(String value) {
    return "%s(%s::VARCHAR)".formatted(JsonNumberFunction.REMOVE_MARKERS.getSqlName(), value);
  }

  /** Returns {@code value}, but fails if it is nested, and has JSON that a DOUBLE would round. */
  static String formatCheckedStruct(String value) {
    return "CASE WHEN typeof(%1$s) = 'JSON' OR typeof(%1$s) NOT LIKE '%%JSON%%' THEN %1$s WHEN %2$s(%1$s::VARCHAR, to_json(%1$s)::VARCHAR) IS NULL THEN %1$s END"
        .formatted(value, JsonNumberFunction.REFUSE_LOST.getSqlName());
  }
}
