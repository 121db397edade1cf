package dev.stagewrite.sql.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.JsonObject;
import dev.stagewrite.engine.Sql;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Parses SELECT statements with DuckDB's parser. */
public final class SqlParser {
  /** Matches the characters that DuckDB replaces by spaces outside quotes, before it parses. */
  public static final Pattern UNICODE_SPACE_PATTERN =
      Pattern.compile("[\\u00A0\\u2000-\\u200F\\u202F\\u205F\\u2060\\u3000\\uFEFF]");

  private static final Pattern PIVOT_PATTERN = Pattern.compile("(?i)\\bPIVOT(_WIDER)?\\b");

  private SqlParser() {}

  /** Returns the tree of {@code sql}. Anything but one SELECT is invalid input. */
  public static Query parseQuery(Engine engine, String sql) {
    return parseStatement(engine, sql).getQuery();
  }

  /**
   * Returns the tree of {@code sql} with its locations. Anything but one SELECT is invalid input.
   */
  public static ParsedQuery parseStatement(Engine engine, String sql) {
    JsonNode result = serializeSql(engine, sql);
    requireValidSyntax(result);
    List<ParsedQuery> statements = readStatements(result).orElse(List.of());
    if (statements.size() != 1) {
      throw StagewriteException.ofInvalidInput(
          "The SQL must be exactly one SELECT statement%s",
          PIVOT_PATTERN.matcher(sql).find() ? " (a PIVOT must list its values with IN)" : "");
    }
    return statements.get(0);
  }

  /**
   * Returns the statements of {@code sql}; empty unless each is a SELECT without a syntax error.
   */
  public static Optional<List<ParsedQuery>> tryParseStatements(Engine engine, String sql) {
    return readStatements(serializeSql(engine, sql));
  }

  private static void requireValidSyntax(JsonNode result) {
    // The serializer does not implement other statements. A PIVOT without IN expands to several.
    Optional<SqlError> error =
        SqlError.find(result).filter(found -> !found.type().equals("not implemented"));
    if (error.isPresent()) {
      throw error.get().toException();
    }
  }

  /** Refuses a syntax error in a statement of any type. */
  public static void checkSyntax(Engine engine, String sql) {
    requireValidSyntax(serializeSql(engine, sql));
  }

  private static Optional<List<ParsedQuery>> readStatements(JsonNode result) {
    return SqlError.find(result).isPresent()
        ? Optional.empty()
        : Optional.of(SyntaxReader.readStatements(result));
  }

  private static JsonNode serializeSql(Engine engine, String sql) {
    String call =
        "SELECT json_serialize_sql(" + Sql.quoteLiteral(sql) + ", skip_default := true)::VARCHAR";
    return JsonObject.parseText(engine.queryConstant(call));
  }
}
