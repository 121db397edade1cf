package dev.stagewrite.sql.arithmetic;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.analysis.FunctionCatalog;
import dev.stagewrite.sql.analysis.FunctionRules;
import dev.stagewrite.sql.arithmetic.ColumnResolver.Producer;
import dev.stagewrite.sql.arithmetic.Origin.Computed;
import dev.stagewrite.sql.arithmetic.Origin.Exported;
import dev.stagewrite.sql.arithmetic.Origin.Merged;
import dev.stagewrite.sql.arithmetic.Origin.Opaque;
import dev.stagewrite.sql.arithmetic.Origin.TableRow;
import dev.stagewrite.sql.syntax.Cte;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Modifier;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.RecursiveUnion;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.PositionalReference;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import dev.stagewrite.sql.syntax.TableSource.Pivot;
import dev.stagewrite.sql.syntax.TableSource.ValueRows;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names of a valid query as DuckDB's binder does. It identifies nodes by identity, and
 * sends the engine no statement until a caller needs a type or a generated name.
 */
final class NameResolver {
  /** In a call of another function, {@code ->} is the JSON operator. */
  private static final Pattern LAMBDA_FUNCTION_PATTERN =
      Pattern.compile("(list_|array_)?(transform|apply|filter|reduce)");

  /** A column's name can follow a catalog, a schema and a table. */
  private static final int MAXIMUM_QUALIFIER_COUNT = 3;

  private final AnalysisContext context;
  private final TypeResolver types;
  private final ColumnResolver columns;
  private final StarExpander stars;
  private final IdentityHashMap<Select, Scope> scopesBySelect = new IdentityHashMap<>();
  private final IdentityHashMap<SqlExpression, Optional<Resolution>> resolutions =
      new IdentityHashMap<>();
  private final IdentityHashMap<SqlExpression, Scope> scopes = new IdentityHashMap<>();
  private final IdentityHashMap<SqlExpression, Origin> origins = new IdentityHashMap<>();
  private final IdentityHashMap<Origin, Lambda> lambdasByParameter = new IdentityHashMap<>();

  /**
   * The names that an expression can read before those of {@code outer}.
   *
   * @param havingCalls the calls around the expression; null outside HAVING
   */
  private record Scope(
      @Nullable Scope outer,
      @Nullable Select select,
      Supplier<List<NamedColumn>> columns,
      Supplier<List<Item>> aliases,
      @Nullable List<Call> havingCalls) {
    Scope createChild(@Nullable Select owner, Supplier<List<NamedColumn>> childColumns) {
      return new Scope(this, owner, childColumns, List::of, null);
    }

    Scope withAliases(Supplier<List<Item>> items, @Nullable List<Call> calls) {
      return new Scope(outer, select, columns, items, calls);
    }
  }

  NameResolver(AnalysisContext context) {
    this.context = context;
    types = new TypeResolver(context.getEngine(), this);
    columns = new ColumnResolver(context, this, types);
    stars = new StarExpander(context, this);
    visitQuery(context.getQuery(), new Scope(null, null, List::of, List::of, null), Map.of());
  }

  TypeResolver getTypes() {
    return types;
  }

  StarExpander getStars() {
    return stars;
  }

  /** Returns the columns of the FROM clause of {@code select}, and then those of each outer one. */
  Stream<List<NamedColumn>> streamScopes(Select select) {
    return Stream.iterate(scopesBySelect.get(select), Objects::nonNull, Scope::outer)
        .map(scope -> scope.columns().get());
  }

  /** Returns whether {@code select} can read a name of another query. */
  boolean hasOuterNames(Select select) {
    return Stream.iterate(
            requireNonNull(scopesBySelect.get(select)).outer(), Objects::nonNull, Scope::outer)
        .anyMatch(scope -> scope.select() != null || !scope.columns().get().isEmpty());
  }

  ColumnResolver getColumns() {
    return columns;
  }

  private void visitQuery(Query query, Scope outer, Map<String, Producer> outerCtes) {
    Map<String, Producer> ctes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    ctes.putAll(outerCtes);
    for (Cte cte : query.ctes()) {
      visitQuery(cte.query(), outer, ctes);
      ctes.put(cte.name(), new Producer(cte.query(), cte.columnAliases()));
    }
    Scope scope = outer;
    if (query.body() instanceof Select select) {
      scope = visitSelect(select, outer, ctes);
    } else if (query.body() instanceof RecursiveUnion union) {
      visitQuery(union.anchor(), outer, ctes);
      ctes.put(union.cteName(), new Producer(query, union.columnAliases()));
      visitQuery(union.step(), outer, ctes);
    } else {
      visitNode(query.body(), outer, ctes);
    }
    for (Modifier modifier : query.modifiers()) {
      visitNode(modifier, scope, ctes);
    }
  }

  private Scope visitSelect(Select select, Scope outer, Map<String, Producer> ctes) {
    visitTable(select.from(), select, outer, ctes);
    List<Item> items = select.items();
    Scope scope =
        outer
            .createChild(select, () -> columns.listColumns(select.from()))
            .withAliases(() -> stars.expandItems(select), null);
    scopesBySelect.put(select, scope);
    for (int index = 0; index < items.size(); index++) {
      int itemCount = index;
      visitNode(
          items.get(index).expression(),
          scope.withAliases(() -> stars.expandItems(select, itemCount), null),
          ctes);
    }
    Stream.concat(Stream.of(select.where(), select.qualify()), select.groupBy().keys().stream())
        .filter(Objects::nonNull)
        .forEach(expression -> visitNode(expression, scope, ctes));
    if (select.having() != null) {
      visitNode(select.having(), scope.withAliases(scope.aliases(), List.of()), ctes);
    }
    return scope;
  }

  private void visitTable(FromItem table, Select reader, Scope scope, Map<String, Producer> ctes) {
    TableSource source = table.source();
    if (source instanceof JoinedTables join) {
      visitTable(join.left(), reader, scope, ctes);
      visitTable(
          join.right(),
          reader,
          scope.createChild(null, () -> columns.listColumns(join.left())),
          ctes);
      visitNode(join, scope.createChild(null, () -> columns.listBothSides(join)), ctes);
    } else if (source instanceof Pivot pivot) {
      visitTable(pivot.input(), reader, scope, ctes);
      visitNode(pivot, scope.createChild(null, () -> columns.listColumns(pivot.input())), ctes);
    } else if (source instanceof NamedTable named) {
      Producer cte = ctes.get(named.getName());
      if (cte != null
          && (named.path().size() == 1 || named.path().get(0).equalsIgnoreCase("recurring"))) {
        columns.addTable(table, cte, reader);
      }
    } else {
      visitNode(source, scope.createChild(null, List::of), ctes);
      if (source instanceof DerivedTable || source instanceof ValueRows) {
        SqlNode producer = source instanceof DerivedTable derived ? derived.query() : source;
        columns.addTable(table, new Producer(producer, List.of()), reader);
      }
    }
  }

  private void visitNode(SqlNode node, Scope scope, Map<String, Producer> ctes) {
    if (node instanceof Query query) {
      visitQuery(query, scope, ctes);
      return;
    }
    if (node instanceof SqlExpression expression) {
      scopes.put(expression, scope);
    }
    Scope inner =
        node instanceof Call call && scope.havingCalls() != null
            ? scope.withAliases(
                scope.aliases(),
                Stream.concat(scope.havingCalls().stream(), Stream.of(call)).toList())
            : scope;
    for (SqlNode child : node.listChildren()) {
      if (node instanceof Call call
          && child instanceof Lambda lambda
          && (lambda.hasKeyword()
              || (LAMBDA_FUNCTION_PATTERN.matcher(call.getName()).matches()
                  && !lambda.equals(call.getOperand(0))))) {
        List<NamedColumn> parameters = createParameters(call, lambda);
        visitNode(lambda, inner.createChild(scope.select(), () -> parameters), ctes);
      } else if (!(child instanceof FromItem)) {
        visitNode(child, inner, ctes);
      }
    }
  }

  private List<NamedColumn> createParameters(Call call, Lambda lambda) {
    List<NamedColumn> parameters = new ArrayList<>();
    int elementCount = call.getName().endsWith("reduce") ? 2 : 1;
    for (ColumnReference name : lambda.parameters().findNodes(ColumnReference.class)) {
      int index = parameters.size();
      SqlExpression element =
          new Call("list_extract", List.of(call.getOperand(0), Literal.ofInteger(1)));
      SqlExpression value;
      if (call.hasName("invoke")) {
        value = call.getOperand(index + 1);
      } else if (index == elementCount) {
        value = Literal.ofInteger(Long.MAX_VALUE);
      } else if (index == 0 && call.arguments().size() == 3) {
        value =
            new Operation(OperationType.OPERATOR_COALESCE, List.of(call.getOperand(2), element));
      } else {
        value = element;
      }
      // COALESCE defers the resolution of a name until the scopes are complete.
      Origin argument =
          new Computed(new Operation(OperationType.OPERATOR_COALESCE, List.of(value)));
      Origin parameter = new Opaque(() -> types.getType(argument), List.of(argument));
      lambdasByParameter.put(parameter, lambda);
      parameters.add(new NamedColumn(name.getName(), parameter));
    }
    return parameters;
  }

  /** Returns the lambda of which {@code origin} is a parameter. */
  Optional<Lambda> findLambda(Origin origin) {
    return Optional.ofNullable(lambdasByParameter.get(origin));
  }

  /** Returns what {@code expression} names, or else the expression itself. */
  Origin resolveExpression(SqlExpression expression) {
    Origin origin = origins.get(expression);
    if (origin == null) {
      origin =
          findResolution(expression)
              .map(Resolution::origin)
              .orElseGet(() -> new Computed(expression));
      origins.put(expression, origin);
    }
    return origin;
  }

  List<Origin> resolveExpressions(List<SqlExpression> expressions) {
    return expressions.stream().map(this::resolveExpression).toList();
  }

  Term resolveTerm(SqlExpression expression) {
    return new Term(resolveExpression(expression), expression);
  }

  List<Term> resolveTerms(List<SqlExpression> expressions) {
    return expressions.stream().map(this::resolveTerm).toList();
  }

  /** Returns the meaning of {@code expression} if it is a name or a position that has one. */
  Optional<Resolution> findResolution(SqlExpression expression) {
    if (!resolutions.containsKey(expression)) {
      resolutions.put(expression, computeResolution(expression));
    }
    return requireNonNull(resolutions.get(expression));
  }

  /** Returns a new reference that means the fields {@code fieldNames} of {@code column}. */
  ColumnReference createReference(NamedColumn column, List<String> fieldNames) {
    List<String> path =
        new ArrayList<>(((ColumnReference) column.toTerm().requireExpression()).path());
    path.addAll(fieldNames);
    ColumnReference reference = new ColumnReference(List.copyOf(path));
    resolutions.put(reference, Optional.of(selectFields(column, fieldNames)));
    return reference;
  }

  private Optional<Resolution> computeResolution(SqlExpression expression) {
    Scope scope = scopes.get(expression);
    if (scope != null && expression instanceof PositionalReference reference) {
      return scope.columns().get().stream()
          .filter(column -> column.joinedSources().isEmpty())
          .skip(reference.position() - 1)
          .findFirst()
          .map(column -> selectFields(column, List.of()));
    }
    return expression instanceof ColumnReference reference
        ? findName(scope, reference.path(), /* isInnermost= */ true)
        : Optional.empty();
  }

  private Optional<Resolution> findName(
      @Nullable Scope scope, List<String> path, boolean isInnermost) {
    if (scope == null) {
      return Optional.empty();
    }
    Optional<Resolution> column =
        findColumn(scope.columns().get(), path).map(found -> preferTable(scope, path, found));
    if (column.isPresent() && !column.get().fieldNames().isEmpty()) {
      // If the column x has no field y, x.y can be a column of an outer table.
      Optional<Resolution> outer = findName(scope.outer(), path, /* isInnermost= */ false);
      return outer.isPresent() && !types.hasType(column.get().origin()) ? outer : column;
    }
    if (column.isPresent() && scope.havingCalls() == null) {
      return column;
    }
    // An inner scope could capture the names in a copy of the alias's expression.
    Optional<Resolution> alias =
        findAlias(scope.aliases().get(), path)
            .map(found -> isInnermost ? found : found.withOrigin(toOpaque(found.origin())));
    if (alias.isPresent()
        && (column.isEmpty() || isUngroupedInHaving(scope, column.get().origin()))) {
      return alias;
    }
    return column.or(() -> findName(scope.outer(), path, /* isInnermost= */ false));
  }

  /** In {@code t.x}, a table of the lambda's own SELECT precedes its parameter {@code t}. */
  private Resolution preferTable(Scope scope, List<String> path, Resolution found) {
    NamedColumn column = found.column();
    Scope selectScope = scopesBySelect.get(scope.select());
    return column == null || !column.sources().isEmpty() || selectScope == null
        ? found
        : findColumn(selectScope.columns().get(), path)
            .filter(other -> other.fieldNames().size() < found.fieldNames().size())
            .filter(other -> other.column() != null)
            .orElse(found);
  }

  private Origin toOpaque(Origin origin) {
    return new Opaque(() -> types.getType(origin), List.of(origin));
  }

  private boolean isUngroupedInHaving(Scope scope, Origin column) {
    return scope.havingCalls() != null
        && scope.havingCalls().stream().noneMatch(this::isAggregate)
        && findGroupKey(scope.select(), column).isEmpty();
  }

  private Optional<Resolution> findColumn(List<NamedColumn> candidates, List<String> path) {
    for (int index = Math.min(MAXIMUM_QUALIFIER_COUNT, path.size() - 1); index >= 0; index--) {
      Optional<NamedColumn> column =
          columns.findColumn(candidates, index == 0 ? "" : path.get(index - 1), path.get(index));
      if (column.isPresent()
          && (index < 2 || path.get(index - 2).matches("(?i)main|memory|temp"))) {
        return Optional.of(selectFields(column.get(), path.subList(index + 1, path.size())));
      }
    }
    List<NamedColumn> row = NamedColumn.selectColumns(candidates, path.get(0));
    return path.size() > 1 || row.isEmpty()
        ? Optional.empty()
        : Optional.of(new Resolution(new TableRow(row), null, List.of(), null));
  }

  private Optional<Resolution> findAlias(List<Item> items, List<String> path) {
    boolean mayBeAlias =
        path.size() == 1 || (path.size() == 2 && path.get(0).equalsIgnoreCase("alias"));
    return items.stream()
        .filter(item -> mayBeAlias && item.alias().equalsIgnoreCase(path.get(path.size() - 1)))
        .reduce((first, second) -> second)
        .map(item -> new Resolution(resolveExpression(item.expression()), null, List.of(), item));
  }

  private Resolution selectFields(NamedColumn column, List<String> fieldNames) {
    Origin struct = column.origin();
    return new Resolution(
        fieldNames.isEmpty()
            ? struct
            : new Opaque(() -> types.getFieldType(struct, fieldNames), List.of(struct)),
        column,
        fieldNames,
        null);
  }

  /** The key at {@code index} of {@link #listGroupKeys} of {@code select}. */
  record GroupKey(Select select, int index) {}

  /** Returns the key of the GROUP BY around {@code origin} that has its value. */
  Optional<GroupKey> findGroupKey(Origin origin) {
    return findGroupKey(findReader(origin), origin);
  }

  @SuppressWarnings("ReferenceEquality")
  private Optional<GroupKey> findGroupKey(@Nullable Select select, Origin origin) {
    if (select == null) {
      return Optional.empty();
    }
    List<SqlExpression> keys = listGroupKeys(select);
    for (int index = 0; index < keys.size(); index++) {
      Optional<String> position = keys.get(index).findLiteral(Literal.Kind.INTEGER);
      Origin key =
          position.isPresent()
              ? columns
                  .listOutputs(select)
                  .get(Integer.parseInt(position.get()) - 1)
                  .listOrigins()
                  .get(0)
              : resolveExpression(keys.get(index));
      if (key == origin
          || (key instanceof Computed first
              && origin instanceof Computed second
              && Expressions.isEqualExpression(first.expression(), second.expression()))) {
        return Optional.of(new GroupKey(select, index));
      }
    }
    return Optional.empty();
  }

  private @Nullable Select findReader(Origin origin) {
    if (origin instanceof Computed computed) {
      Scope scope = scopes.get(computed.expression());
      return scope == null ? null : scope.select();
    }
    if (origin instanceof Merged merged) {
      return findReader(
          (merged.left().origin() instanceof Opaque ? merged.right() : merged.left()).origin());
    }
    return origin instanceof Exported exported ? exported.reader() : null;
  }

  /** Returns the keys of GROUP BY. Those of GROUP BY ALL are positions. */
  List<SqlExpression> listGroupKeys(Select select) {
    if (!select.groupBy().isAll()) {
      return select.groupBy().keys();
    }
    List<OutputColumn> outputs = columns.listOutputs(select);
    return IntStream.range(0, outputs.size())
        .filter(index -> !hasAggregate(outputs.get(index).listOrigins().get(0)))
        .<SqlExpression>mapToObj(index -> Literal.ofInteger(index + 1L))
        .toList();
  }

  private boolean hasAggregate(Origin origin) {
    return origin instanceof Computed computed
        && !(computed.expression() instanceof ColumnReference)
        && computed.expression().findOwnNodes(SqlExpression.class).stream()
            .anyMatch(
                node ->
                    node instanceof Call call
                        ? isAggregate(call)
                        : node instanceof ColumnReference && hasAggregate(resolveExpression(node)));
  }

  private boolean isAggregate(Call call) {
    return FunctionRules.AGGREGATE_MACROS.contains(call.getName())
        || FunctionCatalog.listAggregateNames(context.getEngine()).contains(call.getName());
  }
}
