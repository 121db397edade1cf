package dev.stagewrite.sql.guard;

import dev.stagewrite.core.Json;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.ExpressionFailures;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Case;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Turns a filter's long IN list of literals into a subquery over one JSON text. The syntax trees
 * and plans of 100,000 literals take gigabytes, and every batch would parse the list again.
 */
public final class LongInLists {
  private static final int MINIMUM_LENGTH = 1_000;
  private static final Pattern BIGINT_PATTERN = Pattern.compile("-?[0-9]{1,18}");

  private LongInLists() {}

  /**
   * An expression is evaluated only if {@code condition} has {@code value}, or only if it has not.
   */
  private record Guard(SqlExpression condition, boolean value, boolean requiresValue) {
    /** Returns the test for the rows that this guard excludes. */
    SqlExpression createExclusion(QueryEditor editor) {
      return editor.createExpression(
          "$1 IS %s%s".formatted(requiresValue ? "NOT " : "", value), condition);
    }

    /** A copy of a subquery or of a long list would double its cost. */
    boolean canCopy() {
      return !condition.hasNode(
          SqlNode.class,
          node ->
              Expressions.isVolatileNode(node)
                  || node instanceof Subquery
                  || node instanceof Star
                  || (node instanceof Operation operation && isLongList(operation)));
    }
  }

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    if (!context.hasNode(Operation.class, LongInLists::isLongList)) {
      return context;
    }
    QueryEditor editor = new QueryEditor(context);
    IdentityHashMap<SqlExpression, List<Guard>> guardsByList = new IdentityHashMap<>();
    IdentityHashMap<SqlExpression, Function<Operation, SqlExpression>> rewriters =
        new IdentityHashMap<>();
    for (SqlExpression condition :
        context.findNodes(Select.class).stream()
            .flatMap(select -> Stream.ofNullable(select.where()))
            .toList()) {
      condition.listConjuncts().forEach(term -> collectGuards(term, List.of(), guardsByList));
      // A subquery's operand is computed for every row, so it needs its guards unless it cannot
      // fail.
      for (Operation list : condition.findNodes(Operation.class)) {
        if (isLongList(list) && !ExpressionFailures.canFail(list.operands().get(0))) {
          guardsByList.putIfAbsent(list, List.of());
        } else if (isLongList(list)
            && list.operands().get(0) instanceof Cast cast
            && !ExpressionFailures.canFail(cast.operand())) {
          rewriters.put(list, node -> deferFailure(editor, node));
        }
      }
    }
    guardsByList.forEach(
        (list, guards) -> rewriters.put(list, node -> rewriteList(editor, node, guards)));
    AnalysisContext result =
        editor.rewriteEntries(rewriters, (list, rewriter) -> rewriter.apply((Operation) list));
    // A list can be in a lambda, or its literals can need a cast that only literals get.
    return result.getColumns().isEmpty() ? context : result;
  }

  /**
   * Adds each long list in {@code expression} whose guards are all known and can be copied.
   *
   * @param guards those of {@code expression}, in their order of evaluation
   */
  private static void collectGuards(
      SqlExpression expression,
      List<Guard> guards,
      IdentityHashMap<SqlExpression, List<Guard>> guardsByList) {
    if (!expression.hasNode(Operation.class, LongInLists::isLongList)
        || !guards.stream().allMatch(Guard::canCopy)) {
      return;
    }
    List<Guard> currentGuards = new ArrayList<>(guards);
    Optional<Case> conditional = findCase(expression);
    if (conditional.isPresent()) {
      for (Case.When branch : conditional.get().branches()) {
        collectGuards(branch.condition(), currentGuards, guardsByList);
        currentGuards.add(new Guard(branch.condition(), true, true));
        collectGuards(branch.result(), currentGuards, guardsByList);
        currentGuards.set(currentGuards.size() - 1, new Guard(branch.condition(), true, false));
      }
      collectGuards(conditional.get().otherwise(), currentGuards, guardsByList);
    } else if (expression instanceof Operation list && isLongList(list)) {
      guardsByList.put(
          list, list.operands().get(0) instanceof ColumnReference ? List.of() : currentGuards);
    } else if (expression instanceof Cast || expression instanceof Comparison) {
      expression
          .listChildren()
          .forEach(child -> collectGuards((SqlExpression) child, guards, guardsByList));
    } else if (expression instanceof Operation operation
        && !operation.isOperation(OperationType.OPERATOR_TRY)) {
      for (SqlExpression operand : operation.operands()) {
        collectGuards(operand, currentGuards, guardsByList);
        switch (operation.type()) {
          case CONJUNCTION_OR -> currentGuards.add(new Guard(operand, true, false));
          case CONJUNCTION_AND -> currentGuards.add(new Guard(operand, false, false));
          case OPERATOR_COALESCE ->
              currentGuards.add(
                  new Guard(
                      new Operation(OperationType.OPERATOR_IS_NULL, List.of(operand)), true, true));
          default -> {}
        }
      }
    }
  }

  /**
   * Searches the list for a cast that is NULL where it fails. Only then is the cast evaluated
   * again, in the list's position, where it fails for the rows that reach it. Any other operand
   * would need TRY, which takes microseconds for each row that fails.
   */
  private static SqlExpression deferFailure(QueryEditor editor, Operation list) {
    Cast operand = (Cast) list.operands().get(0);
    List<SqlExpression> operands = new ArrayList<>(list.operands());
    operands.set(0, new Cast(operand.operand(), operand.type(), true));
    return editor.createExpression(
        "coalesce($1, $2 = $3)",
        rewriteList(editor, new Operation(list.type(), operands), List.of()),
        operand,
        operands.get(1));
  }

  private static Optional<Case> findCase(SqlExpression expression) {
    if (expression instanceof Call call && call.isCall("if") && call.arguments().size() == 3) {
      return Optional.of(
          new Case(
              List.of(new Case.When(call.getOperand(0), call.getOperand(1))), call.getOperand(2)));
    }
    return expression instanceof Case conditional ? Optional.of(conditional) : Optional.empty();
  }

  private static boolean isLongList(Operation operation) {
    List<SqlExpression> operands = operation.operands();
    return operation.isOperation(OperationType.COMPARE_IN)
        && operands.size() > MINIMUM_LENGTH
        && (operands.stream()
                .skip(1)
                .allMatch(item -> item.findLiteral(Literal.Kind.STRING).isPresent())
            || operands.stream().skip(1).allMatch(LongInLists::isBigint));
  }

  private static boolean isBigint(SqlExpression item) {
    return item.findLiteral(Literal.Kind.INTEGER)
        .filter(BIGINT_PATTERN.asMatchPredicate())
        .isPresent();
  }

  private static SqlExpression rewriteList(QueryEditor editor, Operation list, List<Guard> guards) {
    SqlExpression nullValue = editor.createExpression("NULL");
    List<Case.When> exclusions =
        guards.stream()
            .map(guard -> new Case.When(guard.createExclusion(editor), nullValue))
            .toList();
    List<String> texts =
        list.operands().stream().skip(1).map(item -> ((Literal) item).text()).toList();
    return editor.createExpression(
        "$1 IN (SELECT CAST(value ->> '$' AS %s) FROM json_each($2))"
            .formatted(isBigint(list.operands().get(1)) ? "BIGINT" : "VARCHAR"),
        guards.isEmpty() ? list.operands().get(0) : new Case(exclusions, list.operands().get(0)),
        Literal.ofString(Json.MAPPER.valueToTree(texts).toString()));
  }
}
