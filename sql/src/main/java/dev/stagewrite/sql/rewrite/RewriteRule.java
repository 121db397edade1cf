package dev.stagewrite.sql.rewrite;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.syntax.InvalidInputs;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A named step that replaces a query by an equivalent one, or refuses it. A rule is idempotent, and
 * the size of its result is linear in the size of the query.
 *
 * @param rewriter returns its argument if the rule does not apply. The query may be one that does
 *     not bind, whose plan has no nodes
 * @param typeCheck whether a result column may have the second type in place of the first
 */
public record RewriteRule(
    String name, UnaryOperator<AnalysisContext> rewriter, BiPredicate<SqlType, SqlType> typeCheck) {
  /** Creates a rule that keeps the types of the result columns. */
  public RewriteRule(String name, UnaryOperator<AnalysisContext> rewriter) {
    this(name, rewriter, SqlType::equals);
  }

  /** Creates a rule that changes nothing, and whose {@code check} may refuse the query. */
  public static RewriteRule ofCheck(String name, Consumer<AnalysisContext> check) {
    return new RewriteRule(
        name,
        context -> {
          check.accept(context);
          return context;
        });
  }

  /** Applies the rule, and fails if it changed the result columns of a valid query. */
  public AnalysisContext rewriteQuery(AnalysisContext context) {
    return applyRules(List.of(this), context);
  }

  /**
   * Applies {@code rules} in order, and fails if one changed the result columns of a valid query.
   */
  public static AnalysisContext applyRules(List<RewriteRule> rules, AnalysisContext context) {
    List<AnalysisContext> versions = new ArrayList<>(List.of(context));
    AnalysisContext result = context;
    for (RewriteRule rule : rules) {
      AnalysisContext input = result;
      result = rule.rewriter.apply(input);
      rule.checkVolatileCount(input, result);
      versions.add(result);
    }
    // Each description binds the query, so the versions in between get one only after a change.
    if (!result.getSql().equals(context.getSql())
        && (result.getColumns().isEmpty() || !result.getColumns().equals(context.getColumns()))) {
      for (int index = 0; index < rules.size(); index++) {
        rules.get(index).checkColumns(versions.get(index).getColumns(), versions.get(index + 1));
      }
    }
    return result;
  }

  /** Two copies of a volatile call or of a sample would have different values. */
  private void checkVolatileCount(AnalysisContext input, AnalysisContext result) {
    if (!result.getSql().equals(input.getSql())
        && countVolatileNodes(result) > countVolatileNodes(input)) {
      throw StagewriteException.ofInvalidInput(
          "Unsupported SQL: the rewrite rule '%s' (see docs/engine.md) would evaluate a sample, random() or a similar function twice. Compute it in a subquery of FROM",
          name);
    }
  }

  private static long countVolatileNodes(AnalysisContext context) {
    return context.findNodes(SqlNode.class).stream().filter(Expressions::isVolatileNode).count();
  }

  /** Returns whether the rule changes or refuses the query. */
  public boolean appliesTo(AnalysisContext context) {
    return InvalidInputs.tryCompute(
            () -> !rewriter.apply(context).getSql().equals(context.getSql()))
        .orElse(true);
  }

  private void checkColumns(List<Column> expectedColumns, AnalysisContext result) {
    if (expectedColumns.isEmpty() || keepsColumns(expectedColumns, result.getColumns())) {
      return;
    }
    throw StagewriteException.ofInvalidInput(
        "Unsupported SQL: after the rewrite rule '%s' (see docs/engine.md), the query %s",
        name,
        result
            .tryBind()
            .findError()
            .map(error -> "is invalid: " + error.message())
            .orElseGet(
                () ->
                    "has the columns "
                        + result.getColumns()
                        + "; expected "
                        + expectedColumns
                        + ". Give each computed column an alias"));
  }

  private boolean keepsColumns(List<Column> expectedColumns, List<Column> columns) {
    return columns.size() == expectedColumns.size()
        && IntStream.range(0, columns.size())
            .allMatch(
                index ->
                    columns.get(index).name().equals(expectedColumns.get(index).name())
                        && typeCheck.test(
                            expectedColumns.get(index).type(), columns.get(index).type()));
  }
}
