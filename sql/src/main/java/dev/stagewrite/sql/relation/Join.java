package dev.stagewrite.sql.relation;

import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the rows that satisfy all {@code keys} and {@code conditions}.
 *
 * @param keys the equalities, and the inequality of an ASOF join
 * @param markerColumn the column that a MARK join adds
 */
public record Join(
    JoinType type,
    boolean isAsOf,
    Operator left,
    Operator right,
    List<JoinKey> keys,
    List<Expression> conditions,
    @Nullable String markerColumn)
    implements Operator {
  /** Returns this join of other inputs. */
  public Join withInputs(Operator newLeft, Operator newRight) {
    return new Join(type, isAsOf, newLeft, newRight, keys, conditions, markerColumn);
  }

  /** Returns the input of one side. */
  public Operator getInput(boolean isLeft) {
    return isLeft ? left : right;
  }

  @Override
  public List<String> listColumns() {
    return Operator.mergeColumns(
        type.returnsSide(true) ? left.listColumns() : List.of(),
        type.returnsSide(false) ? right.listColumns() : Stream.ofNullable(markerColumn).toList());
  }

  @Override
  public List<Operator> listInputs() {
    return List.of(left, right);
  }

  @Override
  public Operator mapInputs(UnaryOperator<Operator> mapper) {
    return withInputs(mapper.apply(left), mapper.apply(right));
  }

  @Override
  public Collection<Expression> listExpressions() {
    return conditions;
  }

  @Override
  public List<String> listKeyColumns() {
    return keys.stream().flatMap(key -> Stream.of(key.leftColumn(), key.rightColumn())).toList();
  }
}
