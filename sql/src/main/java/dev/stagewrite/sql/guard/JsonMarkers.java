package dev.stagewrite.sql.guard;

/** SQL that turns the numbers of a JSON document into marked strings, which keep their text. */
final class JsonMarkers {
  static final String START_MARKER = "<stagewrite_number>";
  static final String END_MARKER = "</stagewrite_number>";

  /** Matches a document with a number that DuckDB may print in another way. */
  static final String RESPELLED_NUMBER_PATTERN =
      "(^|[:,\\[\\s])-?(\\d+\\.\\d*0([^\\d]|$)|[\\d.]{16}|[\\d.]+[eE]|0\\.0000)";

  private JsonMarkers() {}

  /**
   * Marks the numbers that match {@code numberPattern}. The regular expression also follows each
   * string with an empty pair of markers, which is then removed.
   */
  static String addMarkers(String document, String numberPattern) {
    return """
        replace(regexp_replace(%4$s::JSON::VARCHAR, '("(?:[^"\\\\]|\\\\.)*")|(%1$s)', '\\1"%2$s\\2%3$s"', 'g'), '"%2$s%3$s"', '')"""
        .formatted(numberPattern, START_MARKER, END_MARKER, document);
  }

  /** Returns the text of {@code value}, which is a marked document or the content of a string. */
  static String removeMarkers(String value) {
    return "replace(replace(replace(replace(%1$s::VARCHAR, '\"%2$s', ''), '%3$s\"', ''), '%2$s', ''), '%3$s', '')"
        .formatted(value, START_MARKER, END_MARKER);
  }
}
