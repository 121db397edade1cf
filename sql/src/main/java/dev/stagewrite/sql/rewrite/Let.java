package dev.stagewrite.sql.rewrite;

import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Evaluates each of {@code bindings} once, and then {@code body}, which reads them by their
 * aliases. Its SQL is {@code invoke(lambda a, b: body, x, y)}. The aliases have a reserved prefix,
 * by which rules recognize the body as generated and leave it unchanged.
 */
public record Let(List<Item> bindings, SqlExpression body) {
  private static final String NAME_PREFIX = "stagewrite_let_";

  /** Returns the alias of the binding with {@code number}. */
  public static String formatName(int number) {
    return NAME_PREFIX + number;
  }

  /**
   * Returns a Let whose body is {@code call}, and which binds the operands whose indexes satisfy
   * {@code isBound}. Literals stay in the call, because their types depend on their positions.
   */
  public static Let bindOperands(Call call, IntPredicate isBound) {
    List<Item> bindings = new ArrayList<>();
    Call body = call;
    for (int index = 0; index < call.arguments().size(); index++) {
      if (!(call.getOperand(index) instanceof Literal) && isBound.test(index)) {
        bindings.add(new Item(formatName(index + 1), call.getOperand(index)));
        body = body.withOperand(index, new ColumnReference(formatName(index + 1)));
      }
    }
    return new Let(bindings, body);
  }

  /** Returns the Let whose {@link #toCall} is {@code node}. */
  public static Optional<Let> find(SqlNode node) {
    if (!(node instanceof Call call
        && call.isCall("invoke")
        && !call.arguments().isEmpty()
        && call.getOperand(0) instanceof Lambda lambda
        && isGenerated(lambda))) {
      return Optional.empty();
    }
    List<ColumnReference> names = lambda.parameters().findNodes(ColumnReference.class);
    return names.size() == call.arguments().size() - 1
        ? Optional.of(
            new Let(
                IntStream.range(0, names.size())
                    .mapToObj(
                        index -> new Item(names.get(index).getName(), call.getOperand(index + 1)))
                    .toList(),
                lambda.body()))
        : Optional.empty();
  }

  /** Returns whether {@code node} is the lambda of a Let. */
  public static boolean isGenerated(SqlNode node) {
    return node instanceof Lambda lambda
        && lambda.hasKeyword()
        && lambda
            .parameters()
            .hasNode(ColumnReference.class, name -> name.getName().startsWith(NAME_PREFIX));
  }

  public Call toCall() {
    List<ColumnReference> names =
        bindings.stream().map(binding -> new ColumnReference(binding.alias())).toList();
    List<SqlExpression> operands = new ArrayList<>(Item.listExpressions(bindings));
    // DuckDB would take the JSON lookup in invoke(..., j -> key) for a second lambda.
    operands.replaceAll(
        operand ->
            operand instanceof Lambda
                ? new Operation(OperationType.OPERATOR_COALESCE, List.of(operand))
                : operand);
    operands.add(
        0, new Lambda(names.size() == 1 ? names.get(0) : new Call("row", names), body, true));
    return new Call("invoke", operands);
  }
}
