package dev.stagewrite.planner.refresh;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.SyntaxTrees;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * An expression by which a key is computed from the columns of an operator. It cannot fail, and a
 * column lies within a known distance of the key's value.
 *
 * @param daysBefore how much earlier than the key the column can be
 * @param daysAfter the exclusive limit of how much later it can be; 0 if it is never later
 */
record KeyTerm(SqlExpression tree, int daysBefore, int daysAfter) {
  /** Exceeds every offset from UTC, and every change of one. */
  private static final int ZONE_DAYS = 2;

  private static final Map<String, Integer> DAYS_BY_UNIT =
      Map.of(
          "second", 1, "minute", 1, "hour", 1, "day", 1, "week", 7, "month", 31, "quarter", 92,
          "year", 366);

  private static final Set<Kind> TEMPORAL_KINDS =
      Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

  private static final List<Kind> INTEGER_KINDS =
      List.of(Kind.TINYINT, Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.HUGEINT);

  static KeyTerm ofColumn(String column) {
    return new KeyTerm(new ColumnReference(column), 0, 0);
  }

  /** Returns the term of the item {@code column} of a projection, if it qualifies. */
  static Optional<KeyTerm> findTerm(
      String column, Expression item, ColumnTypes types, boolean isUtc) {
    SqlExpression tree = item.findTree(SqlExpression.class).orElse(null);
    if (tree == null || item.getColumns().isEmpty()) {
      return Optional.empty();
    }
    SqlType type = types.getType(column);
    Kind operandKind = types.getType(item.getColumns().iterator().next()).getKind();
    boolean keepsValue =
        tree instanceof ColumnReference
            ? item.findColumn().isPresent()
            : tree instanceof Cast cast
                ? SyntaxTrees.findColumn(cast.operand()).isPresent()
                    && INTEGER_KINDS.contains(operandKind)
                    && INTEGER_KINDS.indexOf(operandKind) <= INTEGER_KINDS.indexOf(type.getKind())
                : isCoalescence(tree)
                    && item.getColumns().stream().map(types::getType).allMatch(type::equals);
    if (keepsValue) {
      return Optional.of(new KeyTerm(tree, 0, 0));
    }
    return TEMPORAL_KINDS.contains(operandKind) ? findTemporalTerm(tree, isUtc) : Optional.empty();
  }

  private static boolean isCoalescence(SqlNode node) {
    return node instanceof Operation operation
        && operation.isOperation(OperationType.OPERATOR_COALESCE)
        && operation.operands().stream()
            .allMatch(operand -> SyntaxTrees.findColumn(operand).isPresent());
  }

  private static Optional<KeyTerm> findTemporalTerm(SqlExpression tree, boolean isUtc) {
    if (SyntaxTrees.findColumn(tree).isPresent()) {
      return Optional.of(new KeyTerm(tree, 0, 0));
    }
    SqlExpression operand;
    Integer periodDays = null;
    if (tree instanceof Cast cast) {
      operand = cast.operand();
      String typeName = cast.type().getName();
      if (typeName.matches("DATE|TIMESTAMP(_US|TZ| WITH TIME ZONE)?")
          && cast.type().parameters().isEmpty()) {
        periodDays = typeName.equals("DATE") ? 1 : 0;
      }
    } else if (tree instanceof Call call && !call.arguments().isEmpty()) {
      operand = call.getOperand(call.arguments().size() - 1);
      Optional<String> option =
          findText(call.getOperand(0)).filter(unused -> call.arguments().size() == 2);
      if (call.isCall("date_trunc", "datetrunc")) {
        periodDays =
            option.map(unit -> DAYS_BY_UNIT.get(unit.toLowerCase(Locale.ROOT))).orElse(null);
      } else if (call.isCall("timezone")
          ? option.isPresent()
          : call.isCall("least") && call.arguments().size() == 1) {
        // An engine guard wraps some casts in least().
        periodDays = 0;
      }
    } else {
      return Optional.empty();
    }
    if (periodDays == null) {
      return Optional.empty();
    }
    int zoneDays = isUtc && !tree.isCall("timezone") ? 0 : ZONE_DAYS;
    int laterDays = periodDays + zoneDays;
    return findTemporalTerm(operand, isUtc)
        .map(inner -> new KeyTerm(tree, inner.daysBefore + zoneDays, inner.daysAfter + laterDays));
  }

  private static Optional<String> findText(SqlExpression node) {
    return (node instanceof Cast cast && cast.type().getName().equals("VARCHAR")
            ? cast.operand()
            : node)
        .findLiteral(Literal.Kind.STRING);
  }

  Set<String> listColumns() {
    return SyntaxTrees.listColumns(tree);
  }

  /** Returns the only column that the term reads. */
  Optional<String> findOnlyColumn() {
    Set<String> columns = listColumns();
    return columns.size() == 1 ? columns.stream().findFirst() : Optional.empty();
  }

  KeyTerm renameColumns(Map<String, String> newNames) {
    return new KeyTerm(SyntaxTrees.renameColumns(tree, newNames), daysBefore, daysAfter);
  }

  /** Returns this term over the input of {@code project}. */
  Optional<KeyTerm> applyProjection(Project project, ColumnTypes types, boolean isUtc) {
    KeyTerm term = this;
    for (String column : listColumns()) {
      Expression item = project.items().get(column);
      if (item != null) {
        KeyTerm inner = findTerm(column, item, types, isUtc).orElse(null);
        if (inner == null) {
          return Optional.empty();
        }
        term =
            new KeyTerm(
                NodeMapper.replaceNodes(term.tree, Map.of(new ColumnReference(column), inner.tree)),
                term.daysBefore + inner.daysBefore,
                term.daysAfter + inner.daysAfter);
      }
    }
    return Optional.of(term);
  }

  /**
   * Returns this term over one side, if it reads only {@code coalesce} of both sides of {@code
   * key}.
   */
  Optional<KeyTerm> selectCoalescedSide(JoinKey key, boolean isLeft) {
    Set<String> columns = Set.of(key.leftColumn(), key.rightColumn());
    String placeholder = "coalesced";
    SqlExpression replaced =
        NodeMapper.transformTree(
            tree,
            node ->
                isCoalescence(node) && SyntaxTrees.listColumns(node).equals(columns)
                    ? new ColumnReference(placeholder)
                    : node);
    return Optional.of(new KeyTerm(replaced, daysBefore, daysAfter))
        .filter(term -> term.listColumns().isEmpty())
        .map(term -> term.renameColumns(Map.of(placeholder, key.getColumn(isLeft))));
  }
}
