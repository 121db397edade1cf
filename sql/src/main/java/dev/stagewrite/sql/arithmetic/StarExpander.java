package dev.stagewrite.sql.arithmetic;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@code *} and {@code COLUMNS} by references that a {@link NameResolver} has resolved.
 */
final class StarExpander {
  private final AnalysisContext context;
  private final NameResolver names;
  private final IdentityHashMap<Select, List<Item>> itemsBySelect = new IdentityHashMap<>();

  /** For each select item that has been expanded, the index after its last column. */
  private final IdentityHashMap<Select, List<Integer>> endIndexesBySelect = new IdentityHashMap<>();

  /**
   * A column of a star.
   *
   * @param name its name in the FROM clause
   * @param item its value and name after REPLACE and RENAME
   */
  private record StarColumn(String name, Item item) {}

  StarExpander(AnalysisContext context, NameResolver names) {
    this.context = context;
    this.names = names;
  }

  /**
   * Returns the select list of {@code select} without stars, other than those of {@code
   * count(t.*)}.
   */
  List<Item> expandItems(Select select) {
    return expandItems(select, select.items().size());
  }

  /** Returns the expansion of the first {@code itemCount} items of {@code select}. */
  List<Item> expandItems(Select select, int itemCount) {
    List<Item> items = itemsBySelect.computeIfAbsent(select, unused -> new ArrayList<>());
    List<Integer> endIndexes =
        endIndexesBySelect.computeIfAbsent(select, unused -> new ArrayList<>(List.of(0)));
    while (endIndexes.size() <= itemCount) {
      items.addAll(expandItem(select, select.items().get(endIndexes.size() - 1)));
      endIndexes.add(items.size());
    }
    return List.copyOf(items.subList(0, endIndexes.get(itemCount)));
  }

  /**
   * Returns {@code condition} of {@code select} with each conjunct repeated for each of its
   * columns.
   */
  SqlExpression expandCondition(Select select, SqlExpression condition) {
    if (condition.isOperation(OperationType.CONJUNCTION_AND)) {
      NodeMapper expander = operand -> expandCondition(select, (SqlExpression) operand);
      return expander.replaceChildren(condition);
    }
    List<SqlExpression> terms = Item.listExpressions(expandItem(select, new Item(condition)));
    return terms.size() == 1 ? terms.get(0) : new Operation(OperationType.CONJUNCTION_AND, terms);
  }

  /**
   * Returns {@code expression} with the FILTER of each call expanded, which does not repeat the
   * call.
   */
  SqlExpression expandFilters(Select select, SqlExpression expression) {
    NodeMapper expander =
        child -> child instanceof SqlExpression operand ? expandFilters(select, operand) : child;
    SqlExpression filter = expression instanceof Call call ? call.filter() : null;
    return expander.replaceChildren(
        filter == null || listStars(filter).isEmpty()
            ? expression
            : ((Call) expression).withFilter(expandCondition(select, filter)));
  }

  /**
   * Returns one item for each column of the star in {@code item}, or {@code item} if it has none.
   */
  List<Item> expandItem(Select select, Item item) {
    if (item.expression().findOwnNodes(Star.class).isEmpty()) {
      return List.of(item);
    }
    SqlExpression expression = expandUnpacked(select, expandFilters(select, item.expression()));
    List<Star> stars = listStars(expression);
    if (stars.isEmpty()) {
      boolean keepsName =
          item.alias().isEmpty()
              && !item.expression().hasNode(Operation.class, StarExpander::isUnpack);
      return List.of(
          new Item(
              keepsName ? context.formatExpression(item.expression()) : item.alias(), expression));
    }
    Star star = stars.get(0);
    List<StarColumn> columns = listColumns(select, star);
    if (!star.isColumns() && expression instanceof Star) {
      return columns.stream().map(StarColumn::item).toList();
    }
    // A star that is neither COLUMNS nor the whole item is the operand of a pattern, as in * LIKE
    // 'a%'.
    SqlExpression selection =
        star.isColumns()
            ? new Star("", true, expandSelector(select, star), List.of(), List.of(), List.of())
            : NodeMapper.replaceNode(expression, star, new Star());
    Map<String, String> aliases = selectColumns(columns, new Item(item.alias(), selection));
    return columns.stream()
        .filter(column -> aliases.containsKey(column.name()))
        .map(
            column ->
                substituteColumn(
                    new Item(item.alias(), star.isColumns() ? expression : star),
                    column,
                    requireNonNull(aliases.get(column.name()))))
        .toList();
  }

  /**
   * Returns the alias that {@code selection} gives each of the {@code columns} that it selects, by
   * name.
   */
  private Map<String, String> selectColumns(List<StarColumn> columns, Item selection) {
    Set<String> uniqueNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    List<String> columnNames =
        columns.stream().map(StarColumn::name).filter(uniqueNames::add).toList();
    List<String> selectedNames =
        names.getTypes().listStarNames(new Item(selection.expression()), columnNames);
    List<String> aliases =
        selection.alias().isEmpty()
            ? selectedNames
            : names.getTypes().listStarNames(selection, columnNames);
    Map<String, String> aliasesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (int index = 0; index < selectedNames.size(); index++) {
      aliasesByName.put(selectedNames.get(index), aliases.get(index));
    }
    return aliasesByName;
  }

  private static Item substituteColumn(Item item, StarColumn column, String alias) {
    IdentityHashMap<Star, SqlExpression> replacements = new IdentityHashMap<>();
    SqlExpression value = column.item().expression();
    listStars(item.expression()).forEach(star -> replacements.put(star, value));
    String name = alias;
    if (item.alias().isEmpty()) {
      name =
          item.expression() instanceof Star && !column.item().alias().isEmpty()
              ? column.item().alias()
              : Expressions.getColumnName(value);
    }
    return new Item(name, NodeMapper.replaceNodes(item.expression(), replacements));
  }

  /** A star in the argument of COLUMNS is the list of its columns' names. */
  private @Nullable SqlExpression expandSelector(Select select, Star star) {
    SqlExpression selector = star.selector();
    return selector == null
        ? null
        : NodeMapper.transformTree(
            selector,
            node ->
                node instanceof Star inner
                    ? new Call(
                        "list_value",
                        listColumns(select, inner).stream()
                            .map(column -> Literal.ofString(column.name()))
                            .toList())
                    : node);
  }

  private static boolean isUnpack(SqlExpression expression) {
    return expression.isOperation(OperationType.OPERATOR_UNPACK);
  }

  /** Replaces each operand {@code *COLUMNS(...)} by one operand for each column. */
  private SqlExpression expandUnpacked(Select select, SqlExpression expression) {
    NodeMapper expander =
        child -> child instanceof SqlExpression operand ? expandUnpacked(select, operand) : child;
    SqlExpression result = expander.replaceChildren(expression);
    if (result instanceof Call call
        && call.listOperands().stream().anyMatch(StarExpander::isUnpack)) {
      return call.withArguments(
          call.arguments().stream().flatMap(argument -> unpackOperand(select, argument)).toList());
    }
    return result instanceof Operation operation
            && operation.operands().stream().anyMatch(StarExpander::isUnpack)
        ? new Operation(
            operation.type(),
            operation.operands().stream()
                .flatMap(operand -> unpackOperand(select, new Item(operand)))
                .map(Item::expression)
                .toList())
        : result;
  }

  private Stream<Item> unpackOperand(Select select, Item operand) {
    return operand.expression() instanceof Operation unpack && isUnpack(unpack)
        ? expandItem(select, new Item(unpack.operands().get(0))).stream()
            .map(item -> new Item(item.expression()))
        : Stream.of(operand);
  }

  /** Returns the outermost stars that repeat {@code node}. */
  private static List<Star> listStars(SqlNode node) {
    if (node instanceof Star star) {
      return List.of(star);
    }
    return node instanceof SqlExpression
            && !(node instanceof Call call && call.findCountedStar().isPresent())
        ? node.listChildren().stream().flatMap(child -> listStars(child).stream()).toList()
        : List.of();
  }

  /** Returns the columns of {@code star} without regard to its selector. */
  private List<StarColumn> listColumns(Select select, Star star) {
    List<StarColumn> columns = new ArrayList<>();
    Set<String> replacedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Map.Entry<NamedColumn, ColumnReference> entry : listCandidates(select, star)) {
      NamedColumn column = entry.getKey();
      Optional<Item> replacement =
          star.replacements().stream()
              .filter(item -> item.alias().equalsIgnoreCase(column.name()))
              .findFirst();
      // REPLACE keeps only the first of several columns with its name.
      if (replacement.isEmpty() || replacedNames.add(column.name())) {
        Item item = replacement.orElseGet(() -> new Item(entry.getValue()));
        String alias =
            star.renames().stream()
                .filter(rename -> column.hasPath(rename.column().path()))
                .map(Star.Rename::newName)
                .findFirst()
                .orElse(item.alias());
        columns.add(new StarColumn(column.name(), new Item(alias, item.expression())));
      }
    }
    return columns;
  }

  /** Returns each column that {@code star} does not exclude, and a reference to its value. */
  private List<Map.Entry<NamedColumn, ColumnReference>> listCandidates(Select select, Star star) {
    Predicate<NamedColumn> isIncluded =
        column -> star.exclusions().stream().noneMatch(excluded -> column.hasPath(excluded.path()));
    if (star.tableName().isEmpty()) {
      return listJoinedColumns(names.getColumns().listColumns(select.from()), isIncluded);
    }
    List<NamedColumn> columns = findQualifiedColumns(select, star);
    NamedColumn first = columns.get(0);
    if (first.tableName().equalsIgnoreCase(star.tableName())) {
      return columns.stream()
          .filter(isIncluded)
          .map(column -> Map.entry(column, names.createReference(column, List.of())))
          .toList();
    }
    return names.getTypes().getType(first.origin()).getChildren().stream()
        .map(field -> new NamedColumn(field.name(), first.origin()))
        .filter(isIncluded)
        .map(field -> Map.entry(field, names.createReference(first, List.of(field.name()))))
        .toList();
  }

  /**
   * Returns the columns of the table that qualifies {@code star}, or else the one struct that does.
   */
  List<NamedColumn> findQualifiedColumns(Select select, Star star) {
    return names
        .streamScopes(select)
        .map(
            scope -> {
              List<NamedColumn> columns = NamedColumn.selectColumns(scope, star.tableName());
              return columns.isEmpty()
                  ? names.getColumns().findColumn(scope, "", star.tableName()).stream().toList()
                  : columns;
            })
        .filter(columns -> !columns.isEmpty())
        .findFirst()
        .orElseThrow(() -> Refusals.createRefusal(star.tableName() + ".*"));
  }

  /** A key in USING has the position of the first of its columns that is included. */
  private List<Map.Entry<NamedColumn, ColumnReference>> listJoinedColumns(
      List<NamedColumn> columns, Predicate<NamedColumn> isIncluded) {
    IdentityHashMap<NamedColumn.Source, NamedColumn> keysBySource = new IdentityHashMap<>();
    NamedColumn.selectColumns(columns, "")
        .forEach(key -> key.joinedSources().forEach(source -> keysBySource.put(source, key)));
    Set<NamedColumn> usedColumns = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Map.Entry<NamedColumn, ColumnReference>> entries = new ArrayList<>();
    for (NamedColumn column : columns) {
      NamedColumn value = keysBySource.getOrDefault(column.sources().get(0), column);
      if (column.joinedSources().isEmpty() && isIncluded.test(column) && usedColumns.add(value)) {
        entries.add(Map.entry(column, names.createReference(value, List.of())));
      }
    }
    return entries;
  }
}
