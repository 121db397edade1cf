package dev.stagewrite.sql.guard;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.List;
import java.util.regex.Pattern;

/**
 * DuckDB turns the key of a JSON lookup into a path without escaping it, and takes a subscript of
 * digits for an array index. This passes such a key as a JSON pointer.
 */
public final class JsonKeyGuard {
  private static final String LOOKUP_FUNCTIONS =
      "->>|json_(extract(_string|_path(_text)?)?|value|exists|type|keys|array_length)";
  private static final Pattern SPECIAL_CHARACTER_PATTERN = Pattern.compile("[\"\\\\]");

  /** A text that starts with $ or / is already a path. */
  private static final String KEY_TEMPLATE =
      "CASE WHEN regexp_matches($1, '[\"\\\\]') AND left($1, 1) NOT IN ('$', '/')"
          + " THEN '/' || replace(replace($1, '~', '~0'), '/', '~1') ELSE $1::VARCHAR END";

  private static final String KEYS_TEMPLATE =
      "list_transform($1, lambda stagewrite_key: "
          + KEY_TEMPLATE.replace("$1", "stagewrite_key")
          + ")";

  private JsonKeyGuard() {}

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteBound(
        JsonKeyGuard::mayMisreadKey,
        (node, bound) -> rewriteLookup(editor, node, bound.getOperand(1)));
  }

  private static boolean mayMisreadKey(BoundExpression bound) {
    if (bound.operands().size() < 2 || !bound.isCall(LOOKUP_FUNCTIONS)) {
      return false;
    }
    BoundExpression key = bound.getOperand(1);
    if (key.type().hasId("LIST")) {
      return key.findNodes(BoundExpression.class).stream()
          .anyMatch(part -> hasSpecialCharacter(part.getConstantText()));
    }
    return key.type().isText()
        && (!key.isConstant()
            || key.getConstantText().matches("\\$\\[\\d+]")
            || hasSpecialCharacter(
                key.getConstantText().replaceFirst("(?s)^\\$\\.\"(.*)\"$", "$1")));
  }

  private static boolean hasSpecialCharacter(String key) {
    return SPECIAL_CHARACTER_PATTERN.matcher(key).find();
  }

  private static SqlExpression rewriteLookup(
      QueryEditor editor, SqlExpression node, BoundExpression boundKey) {
    if (node instanceof ColumnReference column
        && column.path().size() > 1
        && hasSpecialCharacter(column.getName())) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB misreads the JSON key %s after a dot; read it with the operator ->",
          column.getName());
    }
    boolean isSubscript =
        node.isOperation(OperationType.ARRAY_EXTRACT)
            || node.isOperation(OperationType.STRUCT_EXTRACT);
    List<SqlNode> operands = node.listChildren();
    if (operands.size() < 2 || !(isSubscript || node instanceof Lambda || node instanceof Call)) {
      return node;
    }
    SqlExpression key = (SqlExpression) operands.get(1);
    if (isSubscript && key instanceof Literal literal) {
      return literal.kind() == Literal.Kind.STRING
          ? rewriteSubscript(editor, (SqlExpression) operands.get(0), literal)
          : node;
    }
    return boundKey.getConstantText().matches("(?s)[$/].*")
        ? node
        : editor.wrapOperand(
            node, key, boundKey.type().hasId("LIST") ? KEYS_TEMPLATE : KEY_TEMPLATE);
  }

  /** A pointer of digits reads both an object's key and an array's index. */
  private static SqlExpression rewriteSubscript(
      QueryEditor editor, SqlExpression document, Literal key) {
    Literal pointer = Literal.ofString("/" + key.text().replace("~", "~0").replace("/", "~1"));
    return (key.text().matches("0|[1-9]\\d*") || hasSpecialCharacter(key.text()))
        ? new Call("json_extract", List.of(document, pointer))
        : editor.createLet("coalesce(json_extract($1, $2), $1[$3])", document, pointer, key);
  }
}
