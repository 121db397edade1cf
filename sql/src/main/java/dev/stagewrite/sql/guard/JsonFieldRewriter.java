package dev.stagewrite.sql.guard;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.json.JsonFieldFunction;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Lets a {@link JsonFieldFunction} try each extraction of a JSON field before DuckDB builds a
 * document for it. See journal/json-fields.md.
 */
public final class JsonFieldRewriter {
  private static final Pattern CANDIDATE_PATTERN = Pattern.compile("->>|json_extract_string");

  /** A key, or a path of keys. None has a character with a meaning in a path. */
  private static final Pattern PATH_PATTERN =
      Pattern.compile("(?<key>[A-Za-z_]\\w*)|\\$\\.(?<path>[A-Za-z_]\\w*(\\.[A-Za-z_]\\w*){0,7})");

  private static final Pattern NUMERIC_TYPE_PATTERN =
      Pattern.compile("TINYINT|SMALLINT|INTEGER|BIGINT|DOUBLE|DECIMAL");

  private final QueryEditor editor;

  private JsonFieldRewriter(AnalysisContext context) {
    editor = new QueryEditor(context);
  }

  /**
   * Rewrites SQL that DuckDB exported, in which every cast is explicit and every item has a name.
   */
  public static String rewriteSql(Engine engine, String sql) {
    if (!CANDIDATE_PATTERN.matcher(sql).find()) {
      return sql;
    }
    AnalysisContext context = new AnalysisContext(engine, sql, Map.of());
    return context
        .withQuery((Query) new JsonFieldRewriter(context).rewriteTree(context.getQuery()))
        .getSql();
  }

  private SqlNode rewriteTree(SqlNode node) {
    if (node instanceof Cast cast
        && NUMERIC_TYPE_PATTERN.matcher(cast.type().getName()).matches()) {
      Optional<SqlExpression> integer = createCall(JsonFieldFunction.INTEGER, cast.operand());
      if (integer.isPresent()) {
        // A number that the type cannot hold is left to the original cast, with its error.
        return editor.createExpression(
            "coalesce($1, $2)", new Cast(integer.get(), cast.type(), true), cast);
      }
    } else if (node instanceof Call call) {
      Optional<SqlExpression> text = createCall(JsonFieldFunction.TEXT, call);
      if (text.isPresent()) {
        return editor.createExpression("coalesce($1, $2)", text.get(), call);
      }
    }
    NodeMapper recursion = this::rewriteTree;
    return node instanceof Lambda ? node : recursion.replaceChildren(node);
  }

  /** Returns a call of {@code function}, if {@code node} extracts a constant path from a column. */
  private Optional<SqlExpression> createCall(JsonFieldFunction function, SqlExpression node) {
    if (!(node instanceof Call call)
        || !call.isCall("->>", "json_extract_string")
        || call.arguments().size() != 2
        || !(call.getOperand(0) instanceof ColumnReference)
        || !(call.getOperand(1) instanceof Cast path)
        || !path.type().getName().equals("VARCHAR")) {
      return Optional.empty();
    }
    return path.operand()
        .findLiteral(Literal.Kind.STRING)
        .map(PATH_PATTERN::matcher)
        .filter(Matcher::matches)
        .map(
            match ->
                editor.createExpression(
                    "%s('%s', $1)"
                        .formatted(
                            function.getSqlName(),
                            Objects.toString(match.group("key"), match.group("path"))),
                    call.getOperand(0)));
  }
}
