package dev.stagewrite.sql.order;

import dev.stagewrite.engine.RowOrdinals;
import dev.stagewrite.sql.analysis.OrderSensitiveAggregate;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Distinct;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.Lateral;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.SharedQuery;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.SortKey;
import dev.stagewrite.sql.relation.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Makes an implicit order explicit where a join would lose it. It numbers the rows below the join,
 * carries those ordinals upwards, and lets the operator that reads the order compare them
 * (journal/row-order-contract.md).
 *
 * <p>The order of a sorted subquery needs none of this, because its reader has the sort keys.
 */
public final class RowOrderRestorer {
  private static final Expression LOCAL_ORDINAL =
      Expression.of("CAST(row_number() OVER () AS HUGEINT)").markVolatile();

  private final ExpressionFactory factory;
  private final OrderSources sources;
  private final boolean isUndivided;
  private final Predicate<Window> isRowId;

  /** The shared queries whose order a reference needs. */
  private final Set<String> orderedQueryNames = new HashSet<>();

  private final Map<String, Rows> sharedRows = new HashMap<>();

  /** Rows and the columns that sort them. Without such columns, they arrive in their order. */
  private record Rows(Operator operator, List<String> ordinals) {
    Rows(Operator operator) {
      this(operator, List.of());
    }

    List<SortKey> listSortKeys() {
      return SortKey.appendColumns(List.of(), ordinals);
    }
  }

  private RowOrderRestorer(
      ExpressionFactory factory,
      OrderSources sources,
      boolean isUndivided,
      Predicate<Window> isRowId) {
    this.factory = factory;
    this.sources = sources;
    this.isUndivided = isUndivided;
    this.isRowId = isRowId;
  }

  /**
   * Returns {@code relation} for the stage planner, which keeps the order of unions and CTEs
   * itself.
   *
   * @param isRowId whether a window only identifies rows, and so reads no order
   */
  public static Relation restoreForStages(
      ExpressionFactory factory,
      Relation relation,
      RowOrderAnalysis analysis,
      Predicate<Window> isRowId) {
    return relation.mapOperator(
        new RowOrderRestorer(factory, new OrderSources(analysis.isOrderAtRisk()), false, isRowId)
            ::restoreRoot);
  }

  /** Returns {@code relation} for one engine with any number of threads. */
  static Relation restoreUndivided(ExpressionFactory factory, Relation relation) {
    return relation.mapOperator(
        new RowOrderRestorer(factory, new OrderSources(true), true, window -> false)::restoreRoot);
  }

  /** All references share one definition, so a pass is repeated if it finds a new one to order. */
  private Operator restoreRoot(Operator root) {
    int orderedQueryCount = orderedQueryNames.size();
    sharedRows.clear();
    Operator result = restoreOperator(root);
    return orderedQueryNames.size() == orderedQueryCount ? result : restoreRoot(root);
  }

  private Operator restoreOperator(Operator operator) {
    return restoreRows(operator, false).operator();
  }

  /** Returns rows that have ordinals only if {@code isOrderRead}. */
  private Rows restoreRows(Operator operator, boolean isOrderRead) {
    boolean needsOrder = isOrderRead && sources.hasOrder(operator);
    if (operator instanceof SharedReference reference) {
      return restoreReference(reference, needsOrder);
    } else if (operator instanceof OpaqueQuery opaque && opaque.isOrderSensitive()) {
      return new Rows(restoreTables(opaque));
    } else if (OrderSources.readsImplicitOrder(operator)
        && !(operator instanceof Window window && isRowId.test(window))) {
      return restoreReader(operator, needsOrder);
    } else if (!needsOrder || operator.listInputs().isEmpty() || operator instanceof Sort) {
      return new Rows(operator.mapInputs(this::restoreOperator));
    } else if (operator instanceof Lateral lateral) {
      return numberElements(lateral);
    } else if (operator instanceof Join join) {
      return restoreJoin(join);
    } else if (operator instanceof SetOperation union) {
      return restoreUnion(union);
    }
    return passOrdinals(operator, restoreRows(operator.listInputs().get(0), true));
  }

  private Rows restoreJoin(Join join) {
    boolean isLeft = sources.findOrderedSide(join).orElseThrow();
    Rows outer = numberRows(restoreRows(join.getInput(isLeft), true));
    Operator subquery = restoreOperator(join.getInput(!isLeft));
    return new Rows(
        isLeft
            ? join.withInputs(outer.operator(), subquery)
            : join.withInputs(subquery, outer.operator()),
        outer.ordinals());
  }

  /** A lateral table function runs as a join, so its rows are numbered inside the subquery. */
  private Rows numberElements(Lateral lateral) {
    List<String> ordinals = List.of(factory.createColumn());
    Expression query =
        Expression.of(
            "SELECT *, " + RowOrdinals.SEQUENCE_NUMBER_SQL + " FROM (%s)", lateral.query());
    return new Rows(
        new Lateral(
            restoreOperator(lateral.input()),
            query.markVolatile(),
            Operator.mergeColumns(lateral.queryColumns(), ordinals)),
        ordinals);
  }

  private Rows numberRows(Rows rows) {
    return rows.ordinals().isEmpty()
        ? appendOrdinal(rows, isUndivided ? LOCAL_ORDINAL : Project.ROW_ORDINAL)
        : rows;
  }

  private Rows appendOrdinal(Rows rows, Expression ordinal) {
    String column = factory.createColumn();
    return new Rows(
        Project.addColumns(rows.operator(), Map.of(column, ordinal)),
        Operator.mergeColumns(rows.ordinals(), List.of(column)));
  }

  /** Returns {@code operator}, which handles each row by itself, over {@code input}. */
  private Rows passOrdinals(Operator operator, Rows input) {
    List<String> ordinals = input.ordinals();
    Operator result = operator.mapInputs(unused -> input.operator());
    if (ordinals.isEmpty()) {
      return new Rows(result);
    }
    if (operator instanceof Project project) {
      result =
          new Project(
              input.operator(),
              Operator.mergeColumns(project.keptColumns(), ordinals),
              project.items());
    } else if (operator instanceof OpaqueQuery sample) {
      List<String> columns = Operator.mergeColumns(sample.columns(), ordinals);
      String tableName = sample.tables().keySet().iterator().next();
      result =
          new OpaqueQuery(
              sample.query(),
              Map.of(tableName, new Relation(input.operator(), columns, List.of())),
              columns,
              true);
    }
    // The elements of one row tie, but they are adjacent rows of one batch.
    boolean repeatsRows = operator.listExpressions().stream().anyMatch(Expression::hasUnnest);
    return repeatsRows
        ? appendOrdinal(new Rows(result, ordinals), LOCAL_ORDINAL)
        : new Rows(result, ordinals);
  }

  /** The ordinals of a union are the branch's index, and then that branch's own. */
  private Rows restoreUnion(SetOperation union) {
    List<Rows> branchRows =
        union.branches().stream()
            .map(branch -> restoreRows(branch.operator(), branch.order().isEmpty()))
            .toList();
    int ordinalCount =
        branchRows.stream().mapToInt(rows -> rows.ordinals().size()).max().orElseThrow();
    if (ordinalCount == 0 && !isUndivided) {
      Iterator<Rows> replacements = branchRows.iterator();
      return new Rows(union.mapInputs(unused -> replacements.next().operator()));
    }
    List<String> ordinals =
        Stream.generate(factory::createColumn).limit(1L + Math.max(1, ordinalCount)).toList();
    List<Relation> branches = new ArrayList<>();
    for (Relation branch : union.branches()) {
      Rows rows = branchRows.get(branches.size());
      rows = numberRows(new Rows(Sort.sortRows(rows.operator(), branch.order()), rows.ordinals()));
      // The index also pads a branch that has fewer ordinals than another.
      while (rows.ordinals().size() < ordinals.size()) {
        rows = appendOrdinal(rows, Expression.of("CAST(" + branches.size() + " AS HUGEINT)"));
      }
      List<String> columns = new ArrayList<>(rows.ordinals());
      Collections.rotate(columns, 1);
      columns.addAll(0, branch.columns());
      branches.add(new Relation(rows.operator(), columns, List.of()));
    }
    return new Rows(
        new SetOperation(
            union.keyword(), branches, Operator.mergeColumns(union.columns(), ordinals)),
        ordinals);
  }

  private Rows restoreReference(SharedReference reference, boolean needsOrder) {
    SharedQuery query = reference.query();
    if (needsOrder) {
      orderedQueryNames.add(query.name());
    }
    Rows definition = sharedRows.get(query.name());
    if (definition == null) {
      boolean isOrdered = orderedQueryNames.contains(query.name());
      definition = restoreRows(query.definition(), isOrdered);
      // Several threads fill a materialized CTE in any order.
      if (isOrdered && isUndivided) {
        definition = numberRows(definition);
      }
      sharedRows.put(query.name(), definition);
    }
    Map<String, String> sourceColumns = new LinkedHashMap<>(reference.sourceColumns());
    List<String> ordinals = new ArrayList<>();
    for (String ordinal : needsOrder ? definition.ordinals() : List.<String>of()) {
      String column = factory.createColumn();
      ordinals.add(column);
      sourceColumns.put(column, ordinal);
    }
    return new Rows(
        new SharedReference(
            new SharedQuery(query.name(), definition.operator(), query.isCorrelation()),
            sourceColumns),
        ordinals);
  }

  private OpaqueQuery restoreTables(OpaqueQuery opaque) {
    Map<String, Relation> tables = new LinkedHashMap<>(opaque.tables());
    tables.replaceAll(
        (name, table) -> {
          Rows rows = restoreRows(table.operator(), table.order().isEmpty());
          return new Relation(
              rows.operator(),
              table.columns(),
              SortKey.appendColumns(table.order(), rows.ordinals()));
        });
    return new OpaqueQuery(opaque.query(), tables, opaque.columns(), false);
  }

  /** A window and a LIMIT pass their ordinals on. */
  private Rows restoreReader(Operator reader, boolean needsOrder) {
    Rows input = restoreRows(reader.listInputs().get(0), true);
    List<SortKey> order = input.listSortKeys();
    Operator result;
    if (order.isEmpty()) {
      return new Rows(reader.mapInputs(unused -> input.operator()));
    } else if (reader instanceof Aggregate aggregate) {
      result = orderAggregate(aggregate, input);
    } else if (reader instanceof Window window) {
      result = new Window(input.operator(), window.keys(), window.calls(), order);
    } else if (reader instanceof Sort limit) {
      result = new Sort(input.operator(), order, limit.limit(), limit.offset());
    } else {
      result = new Distinct(input.operator(), ((Distinct) reader).keys(), order);
    }
    return needsOrder
        ? new Rows(result, input.ordinals())
        : new Rows(Project.keepColumns(result, reader.listColumns()));
  }

  /** Calls that select one row compare ordinals, so that each batch can aggregate its own rows. */
  private static Aggregate orderAggregate(Aggregate aggregate, Rows input) {
    List<String> ordinals = input.ordinals();
    Expression ordinal =
        ordinals.size() == 1
            ? Expression.ofColumn(ordinals.get(0))
            : Expression.of(
                "[" + String.join(", ", Collections.nCopies(ordinals.size(), "%s")) + "]",
                ordinals.stream().map(Expression::ofColumn).toArray(Expression[]::new));
    Map<String, AggregateCall> calls = new LinkedHashMap<>(aggregate.calls());
    calls.replaceAll(
        (column, call) ->
            OrderSensitiveAggregate.findSelector(call.name())
                .filter(
                    unused -> call.isOrderSensitive() && !call.isDistinct() && !call.exportsState())
                .map(
                    selector ->
                        new AggregateCall(
                            selector,
                            List.of(call.arguments().get(0), ordinal),
                            false,
                            List.of(),
                            call.filter(),
                            false))
                .orElse(call));
    boolean needsSort = calls.values().stream().anyMatch(AggregateCall::isOrderSensitive);
    return new Aggregate(
        input.operator(), aggregate.keys(), calls, needsSort ? input.listSortKeys() : List.of());
  }
}
