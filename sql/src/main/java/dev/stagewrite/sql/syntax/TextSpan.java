package dev.stagewrite.sql.syntax;

import dev.stagewrite.engine.JsonObject;

/**
 * The part of a SQL text that DuckDB attributes to an expression, in UTF-8 bytes.
 *
 * @param offset -1 for an expression that the parser or the binder generated
 */
public record TextSpan(int offset, int length) {
  public static final TextSpan NONE = new TextSpan(-1, 0);

  /** Reads the location of a serialized syntax node or bound expression. */
  public static TextSpan read(JsonObject node) {
    int offset = node.readIndex("query_location");
    int length = (int) node.readLong("query_location_length", 0);
    return offset < 0 ? NONE : new TextSpan(offset, length);
  }

  public boolean isKnown() {
    return offset >= 0;
  }
}
