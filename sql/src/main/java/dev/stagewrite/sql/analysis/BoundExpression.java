package dev.stagewrite.sql.analysis;

import dev.stagewrite.sql.syntax.Over;
import dev.stagewrite.sql.syntax.TextSpan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * An expression with its type, in which macros are expanded and every cast is explicit.
 *
 * @param span an implicit cast has that of its operand
 */
public record BoundExpression(
    Form form, BoundType type, List<BoundExpression> operands, String alias, TextSpan span)
    implements BoundNode {
  /** Rules test every expression of a plan with a few constant patterns. */
  private static final Map<String, Pattern> NAME_PATTERNS = new ConcurrentHashMap<>();

  /** What an expression computes from its operands. */
  public sealed interface Form {
    /** Returns the unqualified name of the function; empty if the expression is not a call. */
    default String name() {
      return "";
    }

    /** Returns the child expressions that are not operands. */
    default List<List<BoundExpression>> listClauses() {
      return List.of();
    }
  }

  /** The column {@code index} of an operator's input, or a parameter of a lambda. */
  public record Reference(int index) implements Form {}

  /** The column {@code index} of some operator. Only the argument of a table function has one. */
  public record UnresolvedReference(int index) implements Form {}

  /** A constant. {@code text} is empty for NULL, and {@code [a, b]} for a nested value. */
  public record Constant(boolean isNull, String text) implements Form {}

  /** A constant interval other than NULL. */
  public record IntervalConstant(long months, long days, long micros) implements Form {}

  /** A cast. A default cast ignores the session's time zone. */
  public record Conversion(boolean isTry, boolean isDefault) implements Form {}

  /** CASE, COALESCE, AND, a lambda, unnest and so on, by DuckDB's name for the expression type. */
  public record Construct(String kind) implements Form {}

  /**
   * A call of a scalar function, an arithmetic operator or a comparison.
   *
   * @param embedded the expressions in its bind data, such as the aggregate of {@code list_sum}
   */
  public record ScalarCall(String name, List<BoundExpression> embedded) implements Form {
    @Override
    public List<List<BoundExpression>> listClauses() {
      return List.of(embedded);
    }
  }

  /** A call of an aggregate function. It has at most one filter. */
  public record AggregateCall(
      String name,
      boolean isDistinct,
      List<BoundExpression> orderKeys,
      List<BoundExpression> filters)
      implements Form {
    @Override
    public List<List<BoundExpression>> listClauses() {
      return List.of(filters, orderKeys);
    }
  }

  /** A call with an OVER clause. It has at most one filter. */
  public record WindowCall(
      String name,
      boolean isAggregate,
      boolean isDistinct,
      List<BoundExpression> partitionKeys,
      List<BoundExpression> orderKeys,
      List<BoundExpression> argumentOrderKeys,
      List<BoundExpression> filters,
      Over.BoundaryType start,
      Over.BoundaryType end,
      List<BoundExpression> frameBounds)
      implements Form {
    @Override
    public List<List<BoundExpression>> listClauses() {
      return List.of(partitionKeys, orderKeys, filters, frameBounds, argumentOrderKeys);
    }
  }

  /** Returns whether this calls a function whose name matches the regular expression. */
  public boolean isCall(String namePattern) {
    return !form.name().isEmpty()
        && NAME_PATTERNS
            .computeIfAbsent(namePattern, Pattern::compile)
            .matcher(form.name())
            .matches();
  }

  public boolean isCast() {
    return form instanceof Conversion;
  }

  public boolean isTryCast() {
    return form instanceof Conversion cast && cast.isTry();
  }

  public boolean isCast(String sourceTypeId, String targetTypeId) {
    return isCast() && type.hasId(targetTypeId) && getOperand(0).type().hasId(sourceTypeId);
  }

  public boolean isConstruct(String kind) {
    return form instanceof Construct construct && construct.kind().equals(kind);
  }

  public boolean isConstant() {
    return form instanceof Constant || form instanceof IntervalConstant;
  }

  /** Returns the text of a {@link Constant}; empty for other expressions. */
  public String getConstantText() {
    return form instanceof Constant constant ? constant.text() : "";
  }

  public BoundExpression getOperand(int index) {
    return operands.get(index);
  }

  @Override
  public List<BoundNode> listChildren() {
    List<BoundNode> children = new ArrayList<>(operands);
    form.listClauses().forEach(children::addAll);
    return children;
  }
}
