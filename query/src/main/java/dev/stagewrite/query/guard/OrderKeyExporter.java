package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.getColumnName;
import static dev.stagewrite.query.guard.TreeEditor.getFunctionName;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.isCall;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;
import static dev.stagewrite.query.guard.TreeEditor.listOwnNodes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.relation.SyntaxTrees;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Expresses the implicit order of a subquery's rows as sort keys, which are terms of an ORDER BY
 * over added columns. No keys mean no known order. The tree changes only in {@link #applyEdits}, so
 * that it binds until then.
 */
final class OrderKeyExporter {
  private final TreeEditor trees;
  private final QueryScopes scopes;
  private final Supplier<String> nameGenerator;
  private final boolean numbersInputs;
  private final List<Runnable> edits = new ArrayList<>();
  private final IdentityHashMap<JsonNode, OrderedCte> orderedCtes = new IdentityHashMap<>();

  private record OrderedCte(String name, List<JsonNode> keys) {}

  OrderKeyExporter(
      TreeEditor trees, QueryScopes scopes, Supplier<String> nameGenerator, boolean numbersInputs) {
    this.trees = trees;
    this.scopes = scopes;
    this.nameGenerator = nameGenerator;
    this.numbersInputs = numbersInputs;
  }

  void applyEdits() {
    edits.forEach(Runnable::run);
  }

  /** Appends one column to {@code query} for each of the returned keys. */
  List<JsonNode> exportQueryKeys(ObjectNode query) {
    JsonNode orders = TreeEditor.findModifier(query, "ORDER_MODIFIER").path("orders");
    if (!orders.isEmpty()) {
      return exportSortKeys(query, expandSortKeys(query, orders));
    }
    if (query.path("setop_type").asText().startsWith("UNION")
        && query.path("setop_all").asBoolean(true)) {
      return exportUnionKeys(query);
    }
    if (!hasType(query, "SELECT_NODE")
        || !TreeEditor.findModifier(query, "DISTINCT_MODIFIER").isMissingNode()) {
      return List.of();
    }
    boolean hasTable = !hasType(query.path("from_table"), "EMPTY");
    List<JsonNode> keys =
        new ArrayList<>(
            hasTable && !scopes.isAggregate(query) ? exposeInputKeys(query) : List.of());
    List<JsonNode> lists = listUnnestedLists(query);
    if (hasTable && !lists.isEmpty()) {
      // Rows can tie or have no keys, but the elements of different rows must not alternate.
      keys.add(createKey("row_number() OVER ()"));
    }
    lists.stream()
        .map(list -> trees.createExpression("array_length($1)", list))
        .reduce((first, second) -> trees.createExpression("greatest($1, $2)", first, second))
        .ifPresent(length -> keys.add(createKey("unnest(range($1))", length)));
    return keys.stream().map(key -> appendColumn(query, key)).toList();
  }

  /** Returns the keys of the rows of the FROM clause, for use in {@code select}. */
  List<JsonNode> exposeInputKeys(ObjectNode select) {
    ObjectNode table = select.withObject("/from_table");
    String alias = table.path("alias").asText();
    String name =
        alias.isEmpty()
            ? table.path("table_name").asText(getFunctionName(table.path("function")))
            : alias;
    if (isCall(table.path("function"), "json_each", "json_tree")) {
      return List.of(createKey(Sql.quoteIdentifier(name) + ".id"));
    }
    List<JsonNode> keys =
        switch (table.path("type").asText()) {
          case "SUBQUERY" -> exportQueryKeys(table.withObject("/subquery/node"));
          case "EXPRESSION_LIST" -> numberValues(table);
          case "TABLE_FUNCTION" -> numberElements(select, table, name);
          case "BASE_TABLE" ->
              scopes
                  .findCte(table)
                  .map(cte -> exportCteKeys(table, name, cte))
                  .orElseGet(() -> numbersInputs ? numberInput(table, name) : List.of());
          default -> List.of();
        };
    if (!keys.isEmpty() && !hasOrdinality(table)) {
      List<ObjectNode> rowReferences = listRowReferences(select, name);
      if (!canExpandRows(select, rowReferences)) {
        throw createRefusal("the table's name " + name + " as a value");
      }
      listStars(select).stream()
          .filter(star -> selectsTable(star, name))
          .forEach(star -> hideKeys(star, keys));
      edits.add(() -> expandRows(select, rowReferences, keys));
    }
    return keys;
  }

  /** Returns the error for rows that have an order, but no keys because of {@code construct}. */
  static StagewriteException createRefusal(String construct) {
    return StagewriteException.ofInvalidInput(
        "DuckDB loses the order of rows in a correlated subquery and under a filter by a subquery, and it cannot be restored with %s. Give the aggregate, window, DISTINCT ON or LIMIT its own ORDER BY",
        construct);
  }

  /** Returns false for the star of a struct. {@code name} is empty for an unnamed subquery. */
  private static boolean selectsTable(JsonNode star, String name) {
    String qualifier = star.path("relation_name").asText();
    return qualifier.equalsIgnoreCase(name) || qualifier.matches("(?i)(unnamed_subquery\\d*)?");
  }

  /**
   * COLUMNS with an expression accepts no EXCLUDE. A lambda has an inner star that does, so a
   * pattern that matches a key becomes a lambda.
   */
  private void hideKeys(ObjectNode star, List<JsonNode> keys) {
    JsonNode selector = star.path("expr");
    if (!star.hasNonNull("expr")) {
      edits.add(() -> excludeKeys(star, keys));
    } else if (listNodes(selector).stream().noneMatch(node -> hasType(node, "STAR"))
        && keys.stream().anyMatch(key -> selectsKey(selector, key))) {
      JsonNode names =
          trees
              .createExpression("COLUMNS(lambda name: regexp_matches(name, $1))", selector)
              .path("expr");
      excludeKeys(names.at("/arguments/0/expression"), keys);
      edits.add(() -> star.set("expr", names));
    }
  }

  private boolean selectsKey(JsonNode selector, JsonNode key) {
    String column = getColumnName(key.path("expression"));
    return scopes.canBind(
        trees.createQuery("SELECT COLUMNS($1) FROM (SELECT 1 AS " + column + ")", selector));
  }

  /** Adds the columns of {@code keys} to the EXCLUDE list of {@code star}. */
  static void excludeKeys(JsonNode star, List<JsonNode> keys) {
    keys.forEach(
        key -> star.withArrayProperty("exclude_list").add(getColumnName(key.path("expression"))));
  }

  /** The stars of count(*) and ORDER BY ALL do not stand for the columns of the FROM clause. */
  static List<ObjectNode> listStars(JsonNode select) {
    List<ObjectNode> nodes = new ArrayList<>(listOwnNodes(select.path("select_list")));
    Stream.of("/where_clause", "/having", "/qualify", "/modifiers/0/distinct_on_targets")
        .forEach(clause -> nodes.addAll(listOwnNodes(select.at(clause))));
    List<JsonNode> countedNodes =
        nodes.stream()
            .filter(node -> getFunctionName(node).equals("count"))
            .map(call -> call.at("/arguments/0/expression"))
            .toList();
    return nodes.stream()
        .filter(node -> hasType(node, "STAR"))
        .filter(star -> star.path("columns").asBoolean() || !countedNodes.contains(star))
        .toList();
  }

  /** Returns the references in the scope of the FROM clause that have {@code name} as a part. */
  private static Stream<ObjectNode> streamReferences(JsonNode select, String name) {
    return select
        .propertyStream()
        .filter(field -> !Set.of("from_table", "cte_map").contains(field.getKey()))
        .flatMap(field -> listNodes(field.getValue()).stream())
        .filter(
            node ->
                node.path("column_names")
                    .valueStream()
                    .anyMatch(part -> part.asText().equalsIgnoreCase(name)));
  }

  /**
   * Returns the references to the whole row of the table {@code name}. A subquery has none if it is
   * uncorrelated, or if its own FROM clause defines that name.
   */
  private List<ObjectNode> listRowReferences(ObjectNode select, String name) {
    List<ObjectNode> references =
        streamReferences(select, name)
            .filter(node -> node.path("column_names").size() == 1)
            .filter(
                node ->
                    scopes.listAncestors(node).stream()
                        .filter(TreeEditor::isQuery)
                        .takeWhile(query -> !query.equals(select))
                        .allMatch(
                            query ->
                                scopes.isCorrelated(query)
                                    && !scopes.resolvesReference(query, node)))
            .toList();
    String column = Sql.quoteIdentifier(name) + "." + Sql.quoteIdentifier(name);
    return references.isEmpty()
            || scopes.canBindWith(
                select, "where_clause", trees.createExpression(column + " IS NULL"))
        ? List.of()
        : references;
  }

  private static boolean canExpandRows(JsonNode select, List<ObjectNode> references) {
    JsonNode items = select.path("select_list");
    List<ObjectNode> nodes = new ArrayList<>(listOwnNodes(items));
    if (references.stream()
        .noneMatch(
            node -> items.valueStream().anyMatch(item -> TreeEditor.refersToAlias(node, item)))) {
      nodes.addAll(listOwnNodes(select.path("where_clause")));
    }
    return nodes.containsAll(references)
        && nodes.stream()
            .filter(node -> hasType(node, "LAMBDA"))
            .noneMatch(lambda -> listNodes(lambda).stream().anyMatch(references::contains));
  }

  private void expandRows(JsonNode select, List<ObjectNode> references, List<JsonNode> keys) {
    trees.keepColumnNames(select, references);
    for (ObjectNode reference : references) {
      trees.replaceExpression(reference, "struct_pack(*COLUMNS(*))");
      listNodes(reference).stream()
          .filter(node -> hasType(node, "STAR"))
          .forEach(star -> excludeKeys(star, keys));
    }
  }

  /** The addition keeps {@link AggregateOrderGuard} from replacing the window by its sequence. */
  private List<JsonNode> numberInput(ObjectNode table, String name) {
    String number = nameGenerator.get();
    ObjectNode numbered =
        trees
            .createQuery("FROM (SELECT *, row_number() OVER () + 0 AS " + number + " FROM t)")
            .withObject("/from_table")
            .put("alias", name);
    numbered.withObject("/subquery/node").set("from_table", table.deepCopy());
    edits.add(() -> table.removeAll().setAll(numbered));
    return List.of(createKey(number));
  }

  private List<JsonNode> numberValues(JsonNode table) {
    JsonNode rows = table.path("values");
    for (int index = 0; index < rows.size(); index++) {
      ArrayNode row = (ArrayNode) rows.path(index);
      JsonNode number = createInteger(index);
      edits.add(() -> row.add(number));
    }
    return List.of(createKey("col" + rows.path(0).size()));
  }

  private static boolean hasOrdinality(JsonNode table) {
    return table.path("with_ordinality").asText().equals("WITH_ORDINALITY");
  }

  private List<JsonNode> numberElements(JsonNode select, ObjectNode table, String name) {
    if (!isCall(table.path("function"), "unnest", "range", "generate_series")) {
      return List.of();
    }
    JsonNode aliases = table.path("column_name_alias");
    if (hasOrdinality(table)) {
      return List.of(createKey(Sql.quoteIdentifier(aliases.path(1).asText("ordinality"))));
    }
    // Only without ORDINALITY does the column have the names of both the function and the table.
    String function = getFunctionName(table.path("function"));
    boolean usesFunctionName = streamReferences(select, function).findAny().isPresent();
    String column = aliases.path(0).asText(usesFunctionName ? function : name);
    if (aliases.isEmpty()
        && !column.equalsIgnoreCase(name)
        && (!listStars(select).isEmpty()
            || streamReferences(select, name)
                .anyMatch(node -> getColumnName(node).equalsIgnoreCase(name)))) {
      throw createRefusal("both %s and %s as names of one column".formatted(function, name));
    }
    String number = nameGenerator.get();
    edits.add(
        () ->
            table
                .put("with_ordinality", "WITH_ORDINALITY")
                .put("alias", name)
                .putArray("column_name_alias")
                .add(column)
                .add(number));
    return List.of(createKey(number));
  }

  /** The definition moves to a new CTE, which all references share, so it still runs once. */
  private List<JsonNode> exportCteKeys(ObjectNode table, String name, JsonNode entry) {
    OrderedCte cte = orderedCtes.get(entry);
    if (cte == null) {
      cte = splitCte(entry);
      orderedCtes.put(entry, cte);
    }
    if (!cte.keys().isEmpty()) {
      ObjectNode reference = trees.createQuery("FROM " + cte.name()).withObject("/from_table");
      edits.add(
          () -> table.put("alias", name).setAll(reference.retain("table_name", "qualified_name")));
    }
    return cte.keys();
  }

  private OrderedCte splitCte(JsonNode entry) {
    String name = nameGenerator.get();
    List<JsonNode> keys = exportQueryKeys(entry.withObject("/value/query_node"));
    if (!keys.isEmpty()) {
      ObjectNode newEntry =
          trees
              .createQuery("WITH %s AS (FROM %s) SELECT 1".formatted(name, name))
              .withObject("/cte_map/map/0");
      excludeKeys(newEntry.at("/value/query_node/select_list/0"), keys);
      edits.add(
          () -> {
            newEntry.set("value", ((ObjectNode) entry).replace("value", newEntry.get("value")));
            scopes.insertCte(entry, newEntry);
          });
    }
    return new OrderedCte(name, keys);
  }

  /**
   * The keys are the branch's index, and then those of each branch, which are NULL in the others.
   */
  private List<JsonNode> exportUnionKeys(JsonNode union) {
    List<ObjectNode> branches =
        union.path("children").valueStream().map(ObjectNode.class::cast).toList();
    List<List<JsonNode>> branchKeys = branches.stream().map(this::exportQueryKeys).toList();
    List<JsonNode> keys = new ArrayList<>(List.of(createKey(nameGenerator.get())));
    branchKeys.forEach(keys::addAll);
    for (int index = 0; index < branches.size(); index++) {
      ObjectNode branch = branches.get(index);
      List<JsonNode> ownKeys = branchKeys.get(index);
      edits.add(() -> trees.wrapQuery(branch));
      edits.add(() -> excludeKeys(branch.at("/select_list/0"), ownKeys));
      for (JsonNode key : keys) {
        JsonNode column = key.path("expression");
        JsonNode value = ownKeys.contains(key) ? column : trees.createExpression("NULL");
        appendItem(
            branch, key.equals(keys.get(0)) ? createInteger(index) : value, getColumnName(column));
      }
    }
    return keys;
  }

  /** Replaces ORDER BY ALL by the positions of the columns. */
  private List<JsonNode> expandSortKeys(ObjectNode query, JsonNode orders) {
    JsonNode first = orders.path(0);
    if (orders.size() > 1
        || !TreeEditor.isSameExpression(
            first.path("expression"),
            trees.createQuery("SELECT 1 ORDER BY ALL").at("/modifiers/0/orders/0/expression"))) {
      return orders.valueStream().toList();
    }
    return IntStream.iterate(1, position -> position + 1)
        .mapToObj(position -> trees.createQuery("SELECT 1 ORDER BY " + position).path("modifiers"))
        .takeWhile(modifiers -> scopes.canBindWith(query, "modifiers", modifiers))
        .map(modifiers -> replaceExpression(first, modifiers.at("/0/orders/0/expression")))
        .toList();
  }

  /** A SELECT around {@code query} reads the keys that are among its columns. */
  private List<JsonNode> exportSortKeys(ObjectNode query, List<JsonNode> orders) {
    IdentityHashMap<JsonNode, JsonNode> columns = new IdentityHashMap<>();
    for (JsonNode order : orders) {
      JsonNode key = order.path("expression");
      Optional<JsonNode> column = findResultColumn(query, key);
      if (column.isPresent()) {
        columns.put(order, column.get());
      } else if (hasColumnsStar(key) || !hasType(query, "SELECT_NODE")) {
        throw createRefusal("ORDER BY " + trees.formatExpression(key));
      } else if (!canSelect(query, key)) {
        return List.of();
      }
    }
    List<JsonNode> addedKeys = new ArrayList<>();
    List<JsonNode> keys = new ArrayList<>();
    for (JsonNode order : orders) {
      Optional<JsonNode> column = Optional.ofNullable(columns.get(order));
      JsonNode key =
          column.isPresent() ? replaceExpression(order, column.get()) : appendColumn(query, order);
      keys.add(key);
      if (column.isEmpty()) {
        addedKeys.add(key);
      }
    }
    edits.add(() -> trees.wrapQuery(query));
    edits.add(() -> excludeKeys(query.at("/select_list/0"), addedKeys));
    return keys.stream().map(key -> appendColumn(query, key)).toList();
  }

  /** Returns the sort key in terms of the result of {@code query}, if it is a position or alias. */
  private Optional<JsonNode> findResultColumn(ObjectNode query, JsonNode key) {
    if (hasType(key, "COLLATE")) {
      return findResultColumn(query, key.path("child"))
          .map(column -> key.<ObjectNode>deepCopy().set("child", column));
    }
    if (key.at("/literal/kind").asText().equals("INTEGER")) {
      return Optional.of(createPosition(key.at("/literal/text").asInt()));
    }
    if (hasType(key, "POSITIONAL_REFERENCE")) {
      return Optional.of(key);
    }
    JsonNode items = query.path("select_list");
    // A plain star defines no names, so the binder need not try each of its columns.
    return items.size() == 1 && isPlainStar(items.path(0)) && !hasColumnsStar(key)
        ? Optional.empty()
        : scopes.findKeyPosition(query, key).map(this::createPosition);
  }

  private JsonNode createPosition(int position) {
    return trees.createExpression("#1").put("index", position);
  }

  private boolean isPlainStar(JsonNode item) {
    return hasType(item, "STAR") && trees.formatExpression(item).equals("*");
  }

  private static boolean hasColumnsStar(JsonNode expression) {
    return listOwnNodes(expression).stream().anyMatch(node -> node.path("columns").asBoolean());
  }

  /**
   * Returns whether {@code select} has the same rows with {@code key}. SQL defines no order of
   * DISTINCT rows by other columns than theirs.
   */
  private boolean canSelect(JsonNode select, JsonNode key) {
    JsonNode distinct = TreeEditor.findModifier(select, "DISTINCT_MODIFIER");
    return distinct.isMissingNode()
        || !distinct.path("distinct_on_targets").isEmpty()
        || (!TreeEditor.isVolatile(key)
            && !AggregateOrderGuard.isGrouped(select)
            && !key.findValuesAsText("class").contains("WINDOW")
            && key.findParents("column_names").stream()
                .allMatch(column -> selectsColumn(select, column)));
  }

  private boolean selectsColumn(JsonNode select, JsonNode column) {
    return select
        .path("select_list")
        .valueStream()
        .anyMatch(item -> TreeEditor.isSameExpression(item, column) || isPlainStar(item));
  }

  /** Returns the lists that the select list unnests in parallel. */
  private List<JsonNode> listUnnestedLists(JsonNode select) {
    List<JsonNode> lists = new ArrayList<>();
    List<ObjectNode> calls =
        listOwnNodes(select.path("select_list")).stream()
            .filter(OrderKeyExporter::isUnnest)
            .toList();
    for (ObjectNode call : calls) {
      JsonNode[] arguments = SyntaxTrees.listArguments(call).toArray(JsonNode[]::new);
      if ((TreeEditor.isVolatile(call) || hasColumnsStar(call))
          && (isCall(call, "regexp_split_to_table") || isList(call, arguments[0]))) {
        throw createRefusal(trees.formatExpression(call) + " in a select list");
      }
      if (isCall(call, "regexp_split_to_table")) {
        lists.add(trees.createExpression("string_split_regex($1, $2)", arguments));
      } else if (isCall(call, "generate_subscripts")) {
        lists.add(arguments[0]);
      } else if (isList(call, arguments[0])) {
        JsonNode list = arguments.length > 1 ? flattenList(call, arguments[0]) : arguments[0];
        if (!list.equals(arguments[0])) {
          JsonNode recursiveCall =
              trees.createExpression("unnest($1, recursive := true)", arguments);
          if (calls.size() > 1 || !TreeEditor.isSameExpression(call, recursiveCall)) {
            throw createRefusal(trees.formatExpression(call));
          }
          edits.add(() -> call.withObject("/arguments/0").set("expression", list));
          trees.keepColumnNames(select, List.of(call));
        }
        lists.add(list);
      }
    }
    return lists;
  }

  private static boolean isUnnest(JsonNode node) {
    return isCall(node, "unnest", "unlist", "generate_subscripts", "regexp_split_to_table");
  }

  private JsonNode flattenList(ObjectNode call, JsonNode list) {
    JsonNode flattened = trees.createExpression("flatten($1)", list);
    // An untyped NULL binds as a list of any depth, but also as a number.
    return isList(call, flattened) && !isList(call, trees.createExpression("[abs($1[1])]", list))
        ? flattenList(call, flattened)
        : list;
  }

  /** Returns whether {@code value} is a list in the scope of {@code call}. */
  private boolean isList(ObjectNode call, JsonNode value) {
    ObjectNode argument = call.withObject("/arguments/0");
    return scopes.canBindWith(
        argument,
        "expression",
        trees.createExpression(
            "CASE WHEN array_length($1) > 0 THEN $2 END", value, argument.path("expression")));
  }

  /** Selects the expression of {@code key}, and returns the same key over the new column. */
  private JsonNode appendColumn(ObjectNode select, JsonNode key) {
    String name = nameGenerator.get();
    appendItem(select, key.path("expression"), name);
    return replaceExpression(key, trees.createExpression(name));
  }

  private void appendItem(ObjectNode select, JsonNode expression, String name) {
    ObjectNode item = expression.<ObjectNode>deepCopy().put("alias", name);
    edits.add(() -> select.withArray("/select_list").add(item));
  }

  private JsonNode createKey(String template, JsonNode... arguments) {
    return trees
        .createQuery("SELECT 1 ORDER BY " + template, arguments)
        .at("/modifiers/0/orders/0");
  }

  private JsonNode createInteger(int value) {
    ObjectNode integer = trees.createExpression("1");
    integer.withObject("/literal").put("text", String.valueOf(value));
    return integer;
  }

  private static JsonNode replaceExpression(JsonNode key, JsonNode expression) {
    return key.<ObjectNode>deepCopy().set("expression", expression.deepCopy());
  }
}
