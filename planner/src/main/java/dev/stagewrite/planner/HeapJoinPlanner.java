package dev.stagewrite.planner;

import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.HeapJoin;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.Sort;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A stage's join of two exchanges that its batches may compute as a {@link HeapJoin}. */
record HeapJoinPlanner(Join join, Input left, Input right) {
  private static final String VIEW_NAME = "joined_exchanges";

  /** One side. A sort around the scan is that of {@link JoinClusterer}. */
  record Input(Scan scan, Source.StageResult source, boolean isSorted) {}

  static Optional<HeapJoinPlanner> findJoin(Subplan subplan) {
    // An opaque query may scan one of its tables several times.
    if (subplan.root().streamOperators().anyMatch(OpaqueQuery.class::isInstance)) {
      return Optional.empty();
    }
    return subplan
        .root()
        .streamOperators()
        .flatMap(operator -> operator instanceof Join join ? Stream.of(join) : Stream.empty())
        .filter(HeapJoinPlanner::isSupported)
        .flatMap(
            join ->
                findInput(subplan, join.left()).stream()
                    .flatMap(
                        left ->
                            findInput(subplan, join.right()).stream()
                                .map(right -> new HeapJoinPlanner(join, left, right))))
        .findFirst();
  }

  /** Only an inner join can apply its other conditions afterwards. */
  private static boolean isSupported(Join join) {
    return !join.isAsOf()
        && join.type() != JoinType.MARK
        && join.type() != JoinType.SINGLE
        && join.keys().size() == 1
        && join.keys().get(0).comparison().equals(JoinKey.EQUAL)
        && (join.conditions().isEmpty() || join.type() == JoinType.INNER);
  }

  /** Requires that nothing else in the stage reads the source. */
  private static Optional<Input> findInput(Subplan subplan, Operator side) {
    Operator rows =
        side instanceof Sort sort && sort.limit() == null && sort.offset() == 0
            ? sort.input()
            : side;
    if (!(rows instanceof Scan scan)
        || Collections.frequency(JoinFilterPlanner.listViews(subplan.root()), scan.sourceName())
            != 1) {
      return Optional.empty();
    }
    return subplan.sources().stream()
        .filter(
            source ->
                source.viewName().equals(scan.sourceName())
                    && source.mode() == ReadMode.PARTITIONED)
        .map(source -> new Input(scan, (Source.StageResult) source, side instanceof Sort))
        .findFirst();
  }

  /**
   * Returns the hint, if the types of the keys allow it.
   *
   * @param printer returns the SQL that the stage stores for a query
   */
  Optional<HeapJoin> createHint(
      List<StageQuery> queries,
      Function<Source.StageResult, ExchangeSink> sinks,
      Function<StageQuery, String> printer) {
    Optional<ExchangeColumn> leftKey = findKey(true, sinks.apply(left.source()));
    Optional<ExchangeColumn> rightKey = findKey(false, sinks.apply(right.source()));
    if (leftKey.isEmpty()
        || rightKey.isEmpty()
        || !leftKey.get().typedNull().equals(rightKey.get().typedNull())) {
      return Optional.empty();
    }
    Optional<List<String>> copied =
        queries.size() == 1 ? findCopiedColumns(queries.get(0).relation()) : Optional.empty();
    List<String> columns = copied.orElse(join.listColumns());
    Map<String, String> viewColumns = new LinkedHashMap<>();
    columns.forEach(column -> viewColumns.put(column, column));
    Operator view = new Scan(VIEW_NAME, viewColumns);
    Operator rows = join.conditions().isEmpty() ? view : new Filter(view, join.conditions());
    Map<String, String> replacements = new TreeMap<>();
    for (StageQuery query : queries) {
      replacements.put(
          printer.apply(query),
          copied.isPresent()
              ? formatCopy(columns, query.names())
              : printer.apply(query.replaceOperator(join, rows)));
    }
    return Optional.of(
        new HeapJoin(
            VIEW_NAME,
            createSide(true, leftKey.get(), columns),
            createSide(false, rightKey.get(), columns),
            columns,
            left.isSorted() || right.isSorted(),
            queries.get(0).relation().order().isEmpty()
                && queries
                    .get(0)
                    .relation()
                    .operator()
                    .streamOperators()
                    .allMatch(
                        operator ->
                            operator.equals(join)
                                || operator instanceof Scan
                                || operator instanceof Filter
                                || operator instanceof Project),
            replacements));
  }

  /** A batch drops the rows outside its range after the join, so the key must be the exchange's. */
  private Optional<ExchangeColumn> findKey(boolean isLeft, ExchangeSink sink) {
    String name =
        (isLeft ? left : right).scan().sourceColumns().get(join.keys().get(0).getColumn(isLeft));
    return sink.columns().stream()
        .filter(
            column ->
                column.name().equals(name)
                    && sink.keyColumns().equals(List.of(name))
                    && column.isComparedAsWord())
        .findFirst();
  }

  private HeapJoin.Side createSide(boolean isLeft, ExchangeColumn key, List<String> columns) {
    Scan scan = (isLeft ? left : right).scan();
    Map<String, String> sourceColumns = new TreeMap<>(scan.sourceColumns());
    sourceColumns.keySet().retainAll(columns);
    return new HeapJoin.Side(
        scan.sourceName(),
        key.name(),
        sourceColumns,
        join.type().returnsSide(isLeft)
            && join.type() != JoinType.ANTI
            && join.type() != JoinType.RIGHT_ANTI,
        join.type().needsUnmatchedRows(isLeft));
  }

  /** Returns the join's columns that {@code relation} consists of, if it does nothing else. */
  private Optional<List<String>> findCopiedColumns(Relation relation) {
    List<String> columns = relation.columns();
    Operator operator = relation.operator();
    for (; operator instanceof Project project; operator = project.input()) {
      Map<String, String> oldNames = project.listCopiedColumns();
      if (oldNames.size() < project.items().size()) {
        return Optional.empty();
      }
      columns = columns.stream().map(name -> oldNames.getOrDefault(name, name)).toList();
    }
    return operator.equals(join)
            && join.conditions().isEmpty()
            && relation.order().isEmpty()
            && Set.copyOf(columns).size() == columns.size()
        ? Optional.of(columns)
        : Optional.empty();
  }

  /** A batch recognizes this form, and passes the rows to its sink without a query. */
  private static String formatCopy(List<String> columns, List<String> names) {
    return IntStream.range(0, columns.size())
        .mapToObj(index -> columns.get(index) + " AS " + names.get(index))
        .collect(Collectors.joining(", ", "SELECT ", " FROM " + VIEW_NAME));
  }
}
