package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.sql.syntax.ParsedQuery;
import dev.stagewrite.sql.syntax.SqlExpression.Parameter;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;

/** Replaces each {@code $NAME} that DuckDB's parser finds by a string literal. */
public final class ParameterBinder {
  private static final String CONDITION_PREFIX = "SELECT ";

  private final Engine engine;
  private final Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Set<String> unusedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  private ParameterBinder(Engine engine, Map<String, String> parameters) {
    this.engine = engine;
    values.putAll(parameters);
    unusedNames.addAll(parameters.keySet());
    if (values.size() < parameters.size()) {
      throw StagewriteException.ofInvalidInput(
          "Two of the parameters %s differ only in case", parameters.keySet());
    }
  }

  /** Returns the request without parameters. One that nothing uses is invalid input. */
  public static QueryRequest bindParameters(Engine engine, QueryRequest request) {
    if (request.parameters().isEmpty()) {
      return request;
    }
    ParameterBinder binder = new ParameterBinder(engine, request.parameters());
    QueryRequest bound =
        request
            .withParameters(Map.of())
            .withSql(binder.bindStatement(request.sql()))
            .withChecks(request.checks().stream().map(binder::bindStatement).toList())
            .withWhere(
                request.where() == null
                    ? null
                    : binder
                        .bindStatement(CONDITION_PREFIX + request.where())
                        .substring(CONDITION_PREFIX.length()));
    if (!binder.unusedNames.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "The parameters %s are not used; write $NAME in the SQL, outside quotes",
          binder.unusedNames);
    }
    return bound;
  }

  private String bindStatement(String text) {
    if (text.indexOf('$') < 0) {
      return text;
    }
    String sql = text.replaceFirst("^\uFEFF", "");
    NavigableMap<Integer, String> namesByOffset = new TreeMap<>();
    ParsedQuery statement = SqlParser.parseStatement(engine, sql);
    for (Parameter parameter : statement.getQuery().findNodes(Parameter.class)) {
      namesByOffset.put(statement.getSpan(parameter).offset(), parameter.name());
    }
    StringBuilder bytes = new StringBuilder(toByteString(sql));
    namesByOffset
        .descendingMap()
        .forEach(
            (offset, name) -> {
              String value = values.get(name);
              String token = toByteString("$" + name);
              if (value == null) {
                throw StagewriteException.ofInvalidInput(
                    "The parameter $%s has no value; pass --parameter %1$s=VALUE", name);
              }
              if (offset < 0 || bytes.indexOf(token, offset) != offset) {
                throw StagewriteException.ofInvalidInput(
                    "Cannot locate the parameter $%s; write it without quotes, and use only ASCII spaces before it",
                    name);
              }
              // The parentheses keep it apart from a preceding literal or an escape prefix.
              bytes.replace(
                  offset, offset + token.length(), toByteString("(" + formatLiteral(value) + ")"));
              unusedNames.remove(name);
            });
    return new String(bytes.toString().getBytes(ISO_8859_1), UTF_8);
  }

  /**
   * DuckDB replaces Unicode spaces outside quotes before it parses, and a quote in a block comment
   * misleads it about what is outside. So they become escape sequences.
   */
  private static String formatLiteral(String value) {
    return SqlParser.UNICODE_SPACE_PATTERN.matcher(value).find()
        ? "E"
            + SqlParser.UNICODE_SPACE_PATTERN
                .matcher(Sql.quoteLiteral(value.replace("\\", "\\\\")))
                .replaceAll(
                    space ->
                        Matcher.quoteReplacement(
                            HexFormat.of()
                                .withPrefix("\\x")
                                .formatHex(space.group().getBytes(UTF_8))))
        : Sql.quoteLiteral(value);
  }

  /** Returns one character for each byte, because the parser's offsets count bytes. */
  private static String toByteString(String text) {
    return new String(text.getBytes(UTF_8), ISO_8859_1);
  }
}
