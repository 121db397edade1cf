package dev.stagewrite.sql.guard;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Makes the cast explicit where IN, ANY or ALL compares a TIMESTAMPTZ with a subquery's DATE or
 * TIMESTAMP. DuckDB's implicit cast ignores the time zone, and its plan cannot be exported.
 */
public final class SubqueryCastGuard {
  private SubqueryCastGuard() {}

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    QueryEditor editor = new QueryEditor(context);
    IdentityHashMap<SqlExpression, Set<Integer>> castIndexes = new IdentityHashMap<>();
    AnalysisContext result = context;
    // The bound plan does not locate its casts in the text, so each subquery column is tried.
    for (Subquery subquery : context.findNodes(Subquery.class)) {
      for (int index = 0;
          index < countColumns(subquery) && countImplicitCasts(result) > 0;
          index++) {
        Set<Integer> indexes = castIndexes.computeIfAbsent(subquery, unused -> new HashSet<>());
        indexes.add(index);
        AnalysisContext candidate =
            editor.rewriteEntries(
                castIndexes, (node, columns) -> castColumns(editor, (Subquery) node, columns));
        if (candidate.tryBind().isValid()
            && countImplicitCasts(candidate) < countImplicitCasts(result)) {
          result = candidate;
        } else {
          indexes.remove(index);
        }
      }
    }
    return result;
  }

  /** Returns the number of columns that are compared with an operand. */
  private static int countColumns(Subquery subquery) {
    if (subquery.operand() instanceof Call call && call.isCall("row")) {
      return call.arguments().size();
    }
    return subquery.operand() == null ? 0 : 1;
  }

  private static Subquery castColumns(QueryEditor editor, Subquery subquery, Set<Integer> indexes) {
    String template =
        IntStream.range(0, countColumns(subquery))
            .mapToObj(index -> "#" + (index + 1) + (indexes.contains(index) ? "::TIMESTAMPTZ" : ""))
            .collect(Collectors.joining(", ", "SELECT ", " FROM \"$1\""));
    return indexes.isEmpty()
        ? subquery
        : NodeMapper.replaceNode(
            subquery, subquery.query(), editor.createQuery(template, subquery.query()));
  }

  private static int countImplicitCasts(AnalysisContext context) {
    return context
        .getPlan()
        .findExpressions(
            node ->
                node.form() instanceof BoundExpression.Conversion cast
                    && cast.isDefault()
                    && node.type().hasId(BoundType.TIMESTAMPTZ))
        .size();
  }
}
