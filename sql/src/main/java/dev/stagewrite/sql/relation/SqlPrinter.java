package dev.stagewrite.sql.relation;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.analysis.ExpressionFailures;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.statement.SqlLexer;
import dev.stagewrite.sql.statement.Token;
import dev.stagewrite.sql.statement.TokenReader;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints operators as one SELECT statement. */
public final class SqlPrinter {
  static final String MARKER_NAME = "__mark_join_marker";

  private SqlPrinter() {}

  /** Returns a query of the relation's rows in its order, with the column names {@code names}. */
  public static String formatRelation(Relation relation, List<String> names) {
    return formatSelect(
            IntStream.range(0, names.size())
                .mapToObj(index -> formatItem(relation.columns().get(index), names.get(index))),
            relation.operator())
        + formatOrder(relation.order());
  }

  private static String formatQuery(Operator operator) {
    Stream<String> columns = operator.listColumns().stream();
    if (operator instanceof Scan scan) {
      return formatItems(
              scan.sourceColumns().entrySet().stream()
                  .map(entry -> formatItem(Sql.quoteIdentifier(entry.getValue()), entry.getKey())))
          + " FROM "
          + scan.sourceName();
    }
    if (operator instanceof Project project) {
      return formatSelect(listItems(project.keptColumns(), project.items()), project.input());
    }
    if (operator instanceof Aggregate aggregate) {
      Map<String, Expression> calls = new LinkedHashMap<>();
      aggregate.calls().forEach((name, call) -> calls.put(name, call.toExpression()));
      return formatSelect(
              listItems(aggregate.keys(), calls),
              Sort.sortRows(aggregate.input(), aggregate.inputOrder()))
          + " GROUP BY "
          + (aggregate.keys().isEmpty() ? "()" : String.join(", ", aggregate.keys()));
    }
    if (operator instanceof Window window) {
      return formatSelect(
          listItems(window.input().listColumns(), window.calls()),
          Sort.sortRows(window.input(), window.inputOrder()));
    }
    if (operator instanceof Distinct distinct) {
      return "SELECT DISTINCT ON (%s) %s FROM %s%s"
          .formatted(
              String.join(", ", distinct.keys()), String.join(", ", distinct.listColumns()),
              formatFrom(distinct.input(), true), formatOrder(distinct.order()));
    }
    if (operator instanceof Sort sort) {
      return formatSelect(columns, sort.input())
          + formatOrder(sort.order())
          + (sort.limit() == null ? "" : " LIMIT " + sort.limit())
          + (sort.offset() == 0 ? "" : " OFFSET " + sort.offset());
    }
    if (operator instanceof Join join) {
      return formatItems(
              columns.map(
                  name -> formatItem(name.equals(join.markerColumn()) ? MARKER_NAME : name, name)))
          + " FROM "
          + formatJoin(join);
    }
    if (operator instanceof SetOperation operation) {
      return operation.branches().stream()
          .map(branch -> "(" + formatRelation(branch, operation.columns()) + ")")
          .collect(Collectors.joining(" " + operation.keyword() + " "));
    }
    if (operator instanceof With with) {
      return formatWith(
              with.definitions(), definition -> "MATERIALIZED (" + formatQuery(definition) + ")")
          + formatSelect(columns, with.body());
    }
    if (operator instanceof OpaqueQuery opaque) {
      return formatWith(
              opaque.tables(),
              table ->
                  "("
                      + formatRelation(table, OpaqueQuery.listTableColumns(table.columns().size()))
                      + ")")
          + "SELECT * FROM "
          + formatSubquery(opaque.query(), opaque.columns());
    }
    return formatSelect(columns, operator);
  }

  private static String formatSelect(Stream<String> items, Operator input) {
    return formatItems(items) + " FROM " + formatFrom(input, true);
  }

  /** Returns a FROM clause that has at least the columns of {@code operator}. */
  private static String formatFrom(Operator operator, boolean allowsWhere) {
    if (operator instanceof Project project && project.items().isEmpty()) {
      return formatFrom(project.input(), allowsWhere);
    }
    if (operator instanceof Filter filter && allowsWhere) {
      return formatFrom(filter.input(), false)
          + " WHERE "
          + formatConjunction(filter.conditions().stream().map(Expression::getSql));
    }
    if (operator instanceof Lateral lateral) {
      return "("
          + formatQuery(lateral.input())
          + "), LATERAL "
          + formatSubquery(lateral.query(), lateral.queryColumns());
    }
    return operator instanceof Join join && join.markerColumn() == null
        ? formatJoin(join)
        : "(" + formatQuery(operator) + ")";
  }

  private static String formatJoin(Join join) {
    String condition =
        formatConjunction(
            Stream.concat(
                join.keys().stream()
                    .map(
                        key -> key.leftColumn() + " " + key.comparison() + " " + key.rightColumn()),
                join.conditions().stream().map(term -> formatJoinCondition(join, term))));
    String left = "(" + formatQuery(join.left()) + ")";
    String right = "(" + formatQuery(join.right()) + ")";
    if (isRangeFilterWithResidual(join)) {
      // The optimizer would turn "_matched IS NULL" into an anti-join again.
      return (join.type() == JoinType.SEMI
              ? "(SELECT DISTINCT ON (_row) %s FROM (SELECT *, row_number() OVER () AS _row FROM %s) JOIN %s ON %s)"
              : "(SELECT %s FROM %s LEFT JOIN (SELECT *, 1 AS _matched FROM %s) ON %s WHERE coalesce(_matched, 0) = 0)")
          .formatted(String.join(", ", join.left().listColumns()), left, right, condition);
    }
    for (boolean isLeft : List.of(true, false)) {
      List<String> terms = listPreservedSideConditions(join, isLeft);
      if (!terms.isEmpty()) {
        // As a key, the conditions keep a row that fails them from being paired with each row of
        // its key. A row whose test fails is paired, so only a row with a partner raises the error.
        String name = isLeft ? "_left_match" : "_right_match";
        String tested =
            "(SELECT *, coalesce(TRY((%s) IS TRUE), true) AS %s FROM %s)"
                .formatted(formatShortCircuit(terms), name, isLeft ? left : right);
        String other = "(SELECT *, true AS %s_key FROM %s)".formatted(name, isLeft ? right : left);
        left = isLeft ? tested : other;
        right = isLeft ? other : tested;
        condition += " AND %1$s = %1$s_key".formatted(name);
      }
    }
    if (condition.isEmpty() && join.type() == JoinType.INNER) {
      return left + " CROSS JOIN " + right;
    }
    return left
        + (join.isAsOf()
            ? " ASOF " + join.type() + " JOIN "
            : " JOIN BY (TYPE " + join.type() + ") ")
        + right
        + " ON "
        + (condition.isEmpty() ? "true" : condition);
  }

  /**
   * In a RIGHT_ANTI join, unlike in the ANTI join that it stands for, DuckDB evaluates a comparison
   * with a constant for all returned rows. If it can fail, that side's conditions that cannot fail
   * guard it. It stays a key, because a residual predicate would be tested for each pair.
   */
  private static String formatJoinCondition(Join join, Expression condition) {
    if (join.type() != JoinType.RIGHT_ANTI
        || join.keys().isEmpty()
        || !join.right().listColumns().containsAll(condition.getColumns())
        || condition
            .findTree(Comparison.class)
            .filter(
                tree ->
                    !Expressions.readsColumn(tree.left()) || !Expressions.readsColumn(tree.right()))
            .filter(ExpressionFailures::canFail)
            .isEmpty()) {
      return condition.getSql();
    }
    String guard =
        formatConjunction(
            join.conditions().stream()
                .filter(term -> join.right().listColumns().containsAll(term.getColumns()))
                .filter(
                    term ->
                        term.findTree(SqlExpression.class)
                            .filter(tree -> !ExpressionFailures.canFail(tree))
                            .isPresent())
                .map(Expression::getSql));
    return guard.isEmpty()
        ? condition.getSql()
        : "(CASE WHEN %s THEN CASE WHEN %s THEN 1 END END = 1)"
            .formatted(guard, condition.getSql());
  }

  /** Returns the conjunction of {@code terms}. Unlike AND, CASE skips a row's later terms. */
  private static String formatShortCircuit(List<String> terms) {
    String first = guardCasts(terms.get(0));
    return terms.size() == 1
        ? first
        : "CASE WHEN %s THEN %s END"
            .formatted(first, formatShortCircuit(terms.subList(1, terms.size())));
  }

  /** Returns {@code condition}, changed to be true for a row for which one of its casts fails. */
  private static String guardCasts(String condition) {
    List<Token> tokens = SqlLexer.listTokens(condition);
    StringBuilder branches = new StringBuilder();
    // In reverse order, each cast is tested after those in its operand.
    for (int index = tokens.size() - 2; index >= 0; index--) {
      if (tokens.get(index).matches("CAST") && tokens.get(index + 1).matches("(")) {
        TokenReader cast =
            new TokenReader(condition, tokens.subList(index + 1, tokens.size())).readParentheses();
        String operand = cast.readUntil("AS").readText();
        // Each literal has a cast, which needs no test.
        if (SqlLexer.listTokens(operand).stream()
            .anyMatch(token -> ExpressionFactory.isColumnName(token.text()))) {
          branches.append(
              " WHEN TRY_CAST(%1$s %2$s) IS NULL AND (%1$s) IS NOT NULL THEN true"
                  .formatted(operand, cast.readText()));
        }
      }
    }
    return branches.isEmpty() ? condition : "CASE" + branches + " ELSE " + condition + " END";
  }

  /**
   * Returns the conditions on one side of a hash join that DuckDB cannot apply to its input. It
   * omits those that can often fail outside a cast, because TRY throws an exception for each
   * failing row. Those that can overflow are last, so that the others exclude rows first.
   */
  private static List<String> listPreservedSideConditions(Join join, boolean isLeft) {
    if (join.isAsOf()
        || join.keys().isEmpty()
        || join.type() == JoinType.MARK
        || !join.type().needsUnmatchedRows(isLeft)) {
      return List.of();
    }
    return join.conditions().stream()
        .filter(
            condition ->
                condition
                        .findTree(SqlExpression.class)
                        .filter(tree -> !ExpressionFailures.canFailOutsideCastsAndOverflows(tree))
                        .isPresent()
                    && !condition.getColumns().isEmpty()
                    && join.getInput(isLeft).listColumns().containsAll(condition.getColumns()))
        .sorted(
            Comparator.comparing(
                condition ->
                    ExpressionFailures.canFailOutsideCasts(
                        condition.findTree(SqlExpression.class).orElseThrow())))
        .map(Expression::getSql)
        .toList();
  }

  /**
   * DuckDB's range join is wrong for these, but right for the inner or left join that finds the
   * matches.
   */
  private static boolean isRangeFilterWithResidual(Join join) {
    List<Comparison> comparisons =
        join.conditions().stream()
            .flatMap(condition -> condition.findTree(Comparison.class).stream())
            .toList();
    return (join.type() == JoinType.SEMI || join.type() == JoinType.ANTI)
        && join.keys().isEmpty()
        && join.conditions().size() > 2
        && comparisons.stream()
                .map(Comparison::type)
                .filter(QueryTranslator.INEQUALITIES::containsKey)
                .count()
            >= 2
        && comparisons.stream()
                .filter(
                    term ->
                        term.left() instanceof ColumnReference
                            && term.right() instanceof ColumnReference)
                .count()
            < join.conditions().size();
  }

  private static <T> String formatWith(Map<String, T> definitions, Function<T, String> formatter) {
    return definitions.isEmpty()
        ? ""
        : definitions.entrySet().stream()
            .map(entry -> entry.getKey() + " AS " + formatter.apply(entry.getValue()))
            .collect(Collectors.joining(", ", "WITH ", " "));
  }

  private static String formatSubquery(Expression query, List<String> columns) {
    return "(" + query.getSql() + ") AS _t(" + String.join(", ", columns) + ")";
  }

  private static String formatConjunction(Stream<String> conditions) {
    return conditions.collect(Collectors.joining(" AND "));
  }

  private static Stream<String> listItems(List<String> columns, Map<String, Expression> items) {
    return Stream.concat(
        columns.stream(),
        items.entrySet().stream().map(item -> formatItem(item.getValue().getSql(), item.getKey())));
  }

  private static String formatItem(String sql, String name) {
    return sql.equals(name) ? name : sql + " AS " + name;
  }

  /** SQL has no relation without columns. */
  private static String formatItems(Stream<String> items) {
    String text = items.collect(Collectors.joining(", "));
    return "SELECT " + (text.isEmpty() ? "true AS _unused" : text);
  }

  private static String formatOrder(List<SortKey> order) {
    return order.isEmpty()
        ? ""
        : order.stream()
            .map(SortKey::formatTerm)
            .collect(Collectors.joining(", ", " ORDER BY ", ""));
  }
}
