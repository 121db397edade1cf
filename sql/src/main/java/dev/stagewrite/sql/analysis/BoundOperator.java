package dev.stagewrite.sql.analysis;

import dev.stagewrite.sql.syntax.ComparisonType;
import dev.stagewrite.sql.syntax.TableSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A logical operator.
 *
 * @param expressions the columns of a projection, window or unnest, the conditions of a filter, the
 *     calls of an aggregation, the keys of a sort, and so on
 */
public record BoundOperator(
    Kind kind, Detail detail, List<BoundOperator> inputs, List<BoundExpression> expressions)
    implements BoundNode {
  /** The operators of a SELECT, by DuckDB's names. */
  public enum Kind {
    LOGICAL_AGGREGATE_AND_GROUP_BY,
    LOGICAL_ANY_JOIN,
    LOGICAL_ASOF_JOIN,
    LOGICAL_CHUNK_GET,
    LOGICAL_COMPARISON_JOIN,
    LOGICAL_CROSS_PRODUCT,
    LOGICAL_CTE_REF,
    LOGICAL_DELIM_GET,
    LOGICAL_DELIM_JOIN,
    LOGICAL_DISTINCT,
    LOGICAL_DUMMY_SCAN,
    LOGICAL_EMPTY_RESULT,
    LOGICAL_EXCEPT,
    LOGICAL_EXPRESSION_GET,
    LOGICAL_FILTER,
    LOGICAL_GET,
    LOGICAL_INTERSECT,
    LOGICAL_LIMIT,
    LOGICAL_MATERIALIZED_CTE,
    LOGICAL_ORDER_BY,
    LOGICAL_PIVOT,
    LOGICAL_POSITIONAL_JOIN,
    LOGICAL_PROJECTION,
    LOGICAL_RECURSIVE_CTE,
    LOGICAL_SAMPLE,
    LOGICAL_TOP_N,
    LOGICAL_UNION,
    LOGICAL_UNNEST,
    LOGICAL_WINDOW
  }

  /** The properties that only some kinds have. */
  public sealed interface Detail {
    default List<BoundExpression> listExpressions() {
      return List.of();
    }
  }

  /** The detail of every kind that has no other. */
  public record NoDetail() implements Detail {}

  /**
   * A scan of a table or a table function.
   *
   * @param functionName {@code seq_scan} for a table
   * @param tableName empty for a table function
   * @param columnIndexes the columns that it reads, of {@code types}; -1 for a virtual column
   */
  public record TableScan(
      String functionName, String tableName, List<BoundType> types, List<Integer> columnIndexes)
      implements Detail {}

  /** A materialized or recursive CTE. */
  public record CteDefinition(String name, int index, boolean isUnionAll) implements Detail {}

  /** A reference to the {@link CteDefinition} with {@code cteIndex}. */
  public record CteScan(int cteIndex, List<String> columnNames, List<BoundType> types)
      implements Detail {}

  /**
   * A join. Its {@code type} is INNER, MARK, SINGLE and so on.
   *
   * @param outputIndexes for each input, the columns that the join returns; empty for all
   */
  public record JoinDetail(
      TableSource.JoinedTables.Kind type,
      List<JoinCondition> conditions,
      List<List<Integer>> outputIndexes)
      implements Detail {
    @Override
    public List<BoundExpression> listExpressions() {
      return conditions.stream().flatMap(condition -> condition.operands().stream()).toList();
    }
  }

  /** A comparison of a left and a right operand, or one residual predicate without a comparison. */
  public record JoinCondition(
      @Nullable ComparisonType comparison, List<BoundExpression> operands) {}

  /** The keys of an aggregation. */
  public record Grouping(List<BoundExpression> keys) implements Detail {
    @Override
    public List<BoundExpression> listExpressions() {
      return keys;
    }
  }

  /** DISTINCT or DISTINCT ON, whose keys are the operator's expressions. */
  public record Deduplication(boolean isDistinctOn, List<BoundExpression> orderKeys)
      implements Detail {
    @Override
    public List<BoundExpression> listExpressions() {
      return orderKeys;
    }
  }

  /** A VALUES list, whose rows are the operator's expressions, one after another. */
  public record ValueRows(int columnCount) implements Detail {}

  /** UNION, EXCEPT or INTERSECT. */
  public record SetDetail(boolean isAll) implements Detail {}

  public boolean hasKind(Kind... kinds) {
    return Arrays.asList(kinds).contains(kind);
  }

  /** Returns the conditions of a join; none for another operator. */
  public List<JoinCondition> listConditions() {
    return detail instanceof JoinDetail join ? join.conditions() : List.of();
  }

  /** Returns whether this scans a CTE whose first column's name starts with {@code prefix}. */
  public boolean scansCteColumn(String prefix) {
    return detail instanceof CteScan scan
        && !scan.columnNames().isEmpty()
        && scan.columnNames().get(0).startsWith(prefix);
  }

  @Override
  public List<BoundNode> listChildren() {
    List<BoundNode> children = new ArrayList<>(inputs);
    children.addAll(expressions);
    children.addAll(detail.listExpressions());
    return children;
  }
}
