package dev.stagewrite.sql.statement;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.guard.SimpleCaseGuard;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Case;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the form {@code CASE x WHEN ...} between parsing and printing, so that {@link
 * SimpleCaseGuard} finds it in the statement that calls a macro. DuckDB's trees lack that form, so
 * a marked tree has {@code CASE WHEN marker() THEN x WHEN ...}.
 */
final class SimpleCases {
  private static final String MARKER = "stagewrite_case_operand";

  private SimpleCases() {}

  static AnalysisContext markCases(AnalysisContext context) {
    return new QueryEditor(context)
        .rewriteMatches(
            Case.class,
            node -> SimpleCaseGuard.copiesOperand(context, node),
            SimpleCases::markCase);
  }

  private static Case markCase(Case node) {
    List<Case.When> branches = new ArrayList<>();
    for (Case.When branch : node.branches()) {
      Comparison condition = (Comparison) branch.condition();
      if (branches.isEmpty()) {
        branches.add(new Case.When(new Call(MARKER, List.of()), condition.left()));
      }
      branches.add(new Case.When(condition.right(), branch.result()));
    }
    return new Case(branches, node.otherwise());
  }

  /** Returns the SQL of {@code expression}, with {@code CASE x WHEN ...} for each marked CASE. */
  static String formatExpression(Engine engine, SqlExpression expression) {
    String text = SyntaxPrinter.formatExpression(engine, expression);
    List<Token> tokens = SqlLexer.listTokens(text);
    TextEdits edits = new TextEdits(text);
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.get(index).matches(MARKER)) {
        int first = index;
        int last = index;
        while (!tokens.get(first).matches("WHEN")) {
          first--;
        }
        while (!tokens.get(last).matches("THEN")) {
          last++;
        }
        edits.replaceTokens(tokens.get(first), tokens.get(last), "");
      }
    }
    return edits.applyEdits();
  }
}
