package dev.stagewrite.planner.refresh;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.sql.relation.ColumnPruner;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SharedQuery;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.With;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A query whose rows the rules of a refresh can trace, and the result columns that can be its key.
 */
public final class RefreshableQuery {
  /** Common table expressions that read each other grow exponentially when they are expanded. */
  private static final int MAXIMUM_OPERATOR_COUNT = 1000;

  private final Relation relation;
  private final ColumnTypes types;
  private final Skeletons skeletons;
  private final boolean isUtc;
  private final Set<String> expandedNames = new HashSet<>();
  private boolean sharesChoice;
  private int operatorCount;

  /**
   * Expands the common table expressions of {@code original}.
   *
   * @throws FullRunException if its rows depend on more than the rows of its inputs
   */
  public RefreshableQuery(Relation original, ColumnTypes types, boolean isUtc) {
    this.types = types;
    this.isUtc = isUtc;
    this.skeletons = new Skeletons(types, isUtc);
    this.relation =
        ColumnPruner.pruneRelation(
            new Relation(
                expandOperator(original.operator()), original.columns(), original.order()));
    types.addColumns(relation.operator());
    checkRoundedColumns();
  }

  /**
   * The copies of an expanded query have the same column names. Each adds its values in another
   * order, so a comparison of two copies, such as {@code total = max(total)}, could lose rows.
   */
  private void checkRoundedColumns() {
    List<String> columns =
        relation
            .operator()
            .streamOperators()
            .flatMap(operator -> RowChoices.streamRoundedColumns(operator, types))
            .toList();
    if (Set.copyOf(columns).size() < columns.size()) {
      throw new FullRunException(
          "The query reads a floating-point aggregate twice, through a CTE or a correlated subquery");
    }
  }

  /** Refuses a query that gives other rows in each run, even on the same files. */
  public static void checkRepeatable(Relation relation) {
    if (SharedReference.listAllOperators(relation.operator()).stream()
        .anyMatch(
            operator ->
                operator.listExpressions().stream()
                    .anyMatch(item -> item.isVolatile() && !item.equals(Project.ROW_ORDINAL)))) {
      throw new FullRunException(
          "The query takes a sample, numbers rows in their order, or calls a function such as random() or uuid()");
    }
  }

  private Operator expandOperator(Operator operator) {
    if (++operatorCount > MAXIMUM_OPERATOR_COUNT) {
      throw new FullRunException(
          "The query has more than " + MAXIMUM_OPERATOR_COUNT + " operators");
    }
    if (operator instanceof SharedReference reference) {
      Operator definition = expandOperator(reference.query().definition());
      sharesChoice |=
          !expandedNames.add(reference.query().name()) && RowChoices.hasChoice(definition);
      return Project.renameColumns(definition, reference.sourceColumns());
    }
    if (operator instanceof With
        || (operator instanceof OpaqueQuery opaque && !opaque.tables().isEmpty())) {
      throw new FullRunException(
          "The query has an operator without a refresh rule, such as a recursive CTE or a positional join");
    }
    Operator expanded = operator.mapInputs(this::expandOperator);
    if (expanded.isVolatile()
        || (expanded.isOrderSensitive()
            && !RowChoices.hasAtMostOneRow(Operators.getInput(expanded)))) {
      throw new FullRunException(
          "The result depends on the order of input rows, as first(), list() and LIMIT do without ORDER BY");
    }
    return expanded;
  }

  /** Returns whether an operator of {@code relation} chooses among equally valid results. */
  public static boolean hasChoice(Relation relation) {
    return SharedReference.listAllOperators(relation.operator()).stream()
        .anyMatch(RowChoices::makesChoice);
  }

  /** Returns {@code relation} with the ties of its operators broken by all their columns. */
  public static Relation breakTies(Relation relation, ExpressionFactory factory) {
    return relation.mapOperator(root -> breakTies(root, factory, new HashMap<>()));
  }

  private static Operator breakTies(
      Operator operator, ExpressionFactory factory, Map<String, SharedQuery> sharedQueries) {
    if (!(operator instanceof SharedReference reference)) {
      return RowChoices.breakTies(
          operator.mapInputs(input -> breakTies(input, factory, sharedQueries)), factory);
    }
    SharedQuery query = reference.query();
    SharedQuery rewritten = sharedQueries.get(query.name());
    if (rewritten == null) {
      rewritten =
          new SharedQuery(
              query.name(),
              breakTies(query.definition(), factory, sharedQueries),
              query.isCorrelation());
      sharedQueries.put(query.name(), rewritten);
    }
    return new SharedReference(rewritten, reference.sourceColumns());
  }

  Relation getRelation() {
    return relation;
  }

  ColumnTypes getTypes() {
    return types;
  }

  boolean isUtc() {
    return isUtc;
  }

  /** Returns whether expanding the common table expressions has repeated a choice. */
  boolean hasSharedChoice() {
    return sharesChoice;
  }

  Skeletons getSkeletons() {
    return skeletons;
  }

  /** Returns the indexes of the result columns whose values the rules can trace. */
  public List<Integer> listTraceableIndexes() {
    return IntStream.range(0, relation.columns().size())
        .filter(index -> isStoredExactly(types.getType(relation.columns().get(index))))
        .filter(index -> skeletons.isTraceable(relation.operator(), relation.columns().get(index)))
        .boxed()
        .toList();
  }

  /** Returns those of {@link #listTraceableIndexes} that also keep the query's choices apart. */
  public List<Integer> listKeyIndexes() {
    return listTraceableIndexes().stream()
        .filter(
            index ->
                !sharesChoice
                    && RowChoices.separatesChoices(
                        relation.operator(), relation.columns().get(index)))
        .toList();
  }

  /** A key must compare in the table as it does in the query. */
  static boolean isStoredExactly(SqlType type) {
    return KeySet.hasBounds(type) || type.getKind() == Kind.UUID || type.getKind() == Kind.BOOLEAN;
  }
}
