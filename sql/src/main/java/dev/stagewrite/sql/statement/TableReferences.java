package dev.stagewrite.sql.statement;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.InvalidInputs;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the names of tables in a statement, and keeps the rest of its text. The parser decides
 * which tokens are such names: a candidate is replaced by a marker, which must appear in the tree
 * where a table was.
 */
public final class TableReferences {

  private static final String MARKER_PREFIX = "stagewrite_table_";

  /** DuckDB's and the warehouse's names for the namespace of a table that has none. */
  private static final Set<String> IMPLICIT_NAMESPACES = Set.of("main", "default");

  /**
   * A table that no CTE defines.
   *
   * @param version the unit and the value of an AT clause
   */
  public record Reference(QualifiedName name, @Nullable Item version) {}

  private final String sql;
  private final List<Token> tokens;
  private final Function<String, Query> parser;
  private final Predicate<String> mayBeSourceColumn;
  private final Query query;
  private final List<FromItem> tables;
  private final Map<List<String>, Boolean> pathAliasNeeds = new HashMap<>();
  private final Map<String, List<String>> implicitPathsByName = new HashMap<>();
  private final Map<DottedName, String> replacements = new LinkedHashMap<>();
  private final Set<NamedTable> externalTables = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * {@code parser} returns a tree with all nodes of a text like {@code sql}. {@code
   * mayBeSourceColumn} tests whether a replaced table may have a column or field with a name. It is
   * called after all tables are resolved.
   */
  public TableReferences(
      String sql, Function<String, Query> parser, Predicate<String> mayBeSourceColumn) {
    this.mayBeSourceColumn = mayBeSourceColumn;
    this.sql = sql;
    this.parser = parser;
    tokens = SqlLexer.listTokens(sql);
    query = parser.apply(sql);
    tables = listNamedTables(query);
    externalTables.addAll(query.listExternalTables());
    for (QueryBody.RecursiveUnion union : query.findNodes(QueryBody.RecursiveUnion.class)) {
      union.step().findNodes(NamedTable.class).stream()
          .filter(
              table ->
                  table.path().size() == 1 && SqlTypes.isSameName(table.getName(), union.cteName()))
          .forEach(externalTables::remove);
    }
  }

  /** Returns the tables that name no CTE, also not a recursive one from its own step. */
  public List<NamedTable> listExternalTables() {
    return query.listExternalTables().stream().filter(externalTables::contains).toList();
  }

  /**
   * Returns the text in which each table that satisfies {@code filter} is replaced by the name or
   * subquery that {@code resolver} returns, if any. The table's name remains as its alias, with its
   * namespace if the last part is ambiguous.
   */
  public String replaceTables(
      Predicate<NamedTable> filter, Function<Reference, Optional<String>> resolver) {
    Set<List<String>> paths =
        externalTables.stream().filter(filter).map(NamedTable::path).collect(Collectors.toSet());
    Map<Boolean, List<DottedName>> candidates =
        DottedName.listNames(tokens).stream()
            .filter(name -> paths.contains(name.getPath()))
            .collect(Collectors.partitioningBy(name -> name.names().size() > 1));
    // A marker after a dot cannot change the syntax. A single word may be a keyword.
    Map<DottedName, FromItem> items = findTables(requireNonNull(candidates.get(true)));
    requireNonNull(candidates.get(false)).forEach(name -> items.putAll(findTables(List.of(name))));
    TextEdits edits = new TextEdits(sql);
    items.forEach(
        (name, item) -> {
          NamedTable table = (NamedTable) item.source();
          Optional.of(table)
              .filter(filter)
              .flatMap(
                  unused ->
                      resolver.apply(
                          new Reference(QualifiedName.of(name.names()), table.version())))
              .ifPresent(replacement -> replacements.put(name, replacement));
        });
    checkQualifierCase(items);
    findImplicitPaths();
    Set<List<String>> replacedPaths =
        replacements.keySet().stream()
            .map(
                name ->
                    foldPath(qualifyPath((NamedTable) requireNonNull(items.get(name)).source())))
            .collect(Collectors.toSet());
    replacements.forEach(
        (name, replacement) ->
            replaceTable(edits, name, requireNonNull(items.get(name)), replacement));
    removeQualifiers(edits, replacedPaths, items.keySet());
    return edits.applyEdits();
  }

  private static List<FromItem> listNamedTables(Query tree) {
    return tree.findNodes(FromItem.class).stream()
        .filter(item -> item.source() instanceof NamedTable)
        .toList();
  }

  /** Returns those of {@code candidates} that name an external table. */
  private Map<DottedName, FromItem> findTables(List<DottedName> candidates) {
    Map<DottedName, FromItem> items =
        new TreeMap<>(Comparator.comparingInt(DottedName::startIndex));
    Map<String, DottedName> candidatesByMarker = new HashMap<>();
    TextEdits edits = new TextEdits(sql);
    for (DottedName name : candidates) {
      String marker = MARKER_PREFIX + name.startIndex();
      candidatesByMarker.put(marker, name);
      edits.replaceTokens(name.getLast(), name.getLast(), Sql.quoteIdentifier(marker));
    }
    List<FromItem> markedTables =
        candidates.isEmpty() ? List.of() : tryListTables(edits.applyEdits());
    for (int index = 0; markedTables.size() == tables.size() && index < tables.size(); index++) {
      DottedName name =
          candidatesByMarker.get(((NamedTable) markedTables.get(index).source()).getName());
      if (name != null && externalTables.contains((NamedTable) tables.get(index).source())) {
        items.put(name, tables.get(index));
      }
    }
    return items;
  }

  private List<FromItem> tryListTables(String text) {
    return InvalidInputs.tryCompute(() -> listNamedTables(parser.apply(text))).orElse(List.of());
  }

  private void replaceTable(TextEdits edits, DottedName name, FromItem item, String replacement) {
    boolean needsAlias =
        item.alias().isEmpty()
            && !tokens
                .get(name.startIndex() - 1)
                .matches("DESCRIBE", "DESC", "SHOW", "SUMMARIZE", "TABLE");
    edits.replaceTokens(
        name.getFirst(),
        name.getLast(),
        (name.getFirst().start() == tokens.get(name.startIndex() - 1).end() ? " " : "")
            + replacement
            + (needsAlias
                ? " AS " + Sql.quoteIdentifier(chooseAlias(qualifyPath((NamedTable) item.source())))
                : ""));
    if (((NamedTable) item.source()).version() != null) {
      int index = name.getEndIndex();
      while (!tokens.get(index).matches("AT") || !tokens.get(index + 1).matches("(")) {
        index++;
      }
      edits.replaceTokens(
          tokens.get(index),
          new TokenReader(sql, tokens.subList(index + 1, tokens.size())).findClosingParenthesis(),
          "");
    }
  }

  /**
   * DuckDB compares a qualifier without its case, so {@code FROM "Events"} would capture {@code
   * events.id}, which names another table.
   */
  private void checkQualifierCase(Map<DottedName, FromItem> items) {
    Map<DottedName, FromItem> unaliased = new LinkedHashMap<>(items);
    unaliased
        .entrySet()
        .removeIf(
            entry ->
                !replacements.containsKey(entry.getKey()) || !entry.getValue().alias().isEmpty());
    Set<List<String>> qualifiers =
        unaliased.keySet().stream()
            .flatMap(TableReferences::streamQualifiers)
            .collect(Collectors.toSet());
    unaliased.forEach(
        (name, table) ->
            streamQualifiers(name)
                .flatMap(
                    own ->
                        qualifiers.stream()
                            .filter(
                                other ->
                                    !other.equals(own) && foldPath(other).equals(foldPath(own))))
                .filter(other -> hasQualifierInScope(table, other))
                .findFirst()
                .ifPresent(
                    other -> {
                      throw StagewriteException.ofInvalidInput(
                          "The qualifier %s is in the scope of the table %s, whose name differs only in case. Give the tables aliases",
                          String.join(".", other), QualifiedName.of(name.names()));
                    }));
  }

  private static Stream<List<String>> streamQualifiers(DottedName table) {
    QualifiedName name = QualifiedName.of(table.names());
    return Stream.of(name.parts(), List.of(name.getName()));
  }

  /** Returns whether the query that reads {@code table} has a column with {@code qualifier}. */
  private boolean hasQualifierInScope(FromItem table, List<String> qualifier) {
    // Only the tokens show which names are quoted.
    Set<List<String>> columnPaths =
        DottedName.listNames(tokens).stream()
            .filter(
                name ->
                    name.names().size() > qualifier.size()
                        && QualifiedName.of(name.names().subList(0, qualifier.size()))
                            .parts()
                            .equals(qualifier))
            .map(DottedName::getPath)
            .collect(Collectors.toSet());
    return query.hasNode(
        Query.class,
        scope ->
            Expressions.toIdentitySet(scope.findOwnNodes(FromItem.class).stream()).contains(table)
                && scope
                    .findNodes(
                        SqlExpression.ColumnReference.class, child -> !hidesTable(child, table))
                    .stream()
                    .anyMatch(column -> columnPaths.contains(column.path())));
  }

  private static boolean hidesTable(SqlNode node, FromItem table) {
    return node instanceof Query
        && node.findOwnNodes(FromItem.class).stream()
            .anyMatch(item -> SqlTypes.isSameName(item.getName(), table.getName()));
  }

  /**
   * Finds the prefixes such as {@code main.orders} in {@code main.orders.id} that can only mean a
   * table without a namespace. Otherwise main can be a table, a struct or another table's
   * namespace.
   */
  private void findImplicitPaths() {
    query.findNodes(SqlExpression.ColumnReference.class).stream()
        .filter(column -> column.path().size() > 2)
        .map(column -> foldPath(column.path().subList(0, 2)))
        .distinct()
        .filter(
            path ->
                IMPLICIT_NAMESPACES.contains(path.get(0))
                    && !query.hasNode(
                        FromItem.class, item -> SqlTypes.isSameName(item.getName(), path.get(0)))
                    && !query.hasNode(
                        NamedTable.class, table -> foldPath(table.path()).equals(path))
                    // The alias of a COLUMNS can generate any name.
                    && !query.hasNode(SqlExpression.Star.class, SqlExpression.Star::isColumns)
                    && !mayBeColumn(path.get(0)))
        .forEach(path -> implicitPathsByName.putIfAbsent(path.get(1), path));
  }

  /** Returns the path of {@code table}, with the implicit namespace that a column gives it. */
  private List<String> qualifyPath(NamedTable table) {
    List<String> path = implicitPathsByName.get(SqlTypes.foldName(table.getName()));
    return path != null && table.path().size() == 1 && externalTables.contains(table)
        ? List.of(path.get(0), table.getName())
        : table.path();
  }

  /** Replaces the table in {@code namespace.table.column} by its alias. */
  private void removeQualifiers(
      TextEdits edits, Set<List<String>> tablePaths, Set<DottedName> tableNames) {
    Set<List<String>> columnPaths =
        query.findNodes(SqlExpression.ColumnReference.class).stream()
            .map(SqlExpression.ColumnReference::path)
            .collect(Collectors.toSet());
    for (DottedName name : DottedName.listNames(tokens)) {
      for (int length = name.names().size() - 1; length > 1; length--) {
        List<String> path = foldPath(name.getPath().subList(0, length));
        if (tablePaths.contains(path)
            && columnPaths.contains(name.getPath())
            && !tableNames.contains(name)) {
          String alias = chooseAlias(name.getPath().subList(0, length));
          edits.replaceTokens(
              name.getFirst(), name.names().get(length - 1), Sql.quoteIdentifier(alias));
          break;
        }
      }
    }
  }

  /**
   * Returns the alias of the table at {@code path}: its last part, or the whole path if another
   * table or a struct could capture that part.
   */
  private String chooseAlias(List<String> path) {
    String name = path.get(path.size() - 1);
    List<String> foldedPath = foldPath(path);
    return path.size() > 1 && pathAliasNeeds.computeIfAbsent(foldedPath, this::needsPathAlias)
        ? String.join(".", foldedPath)
        : name;
  }

  private boolean needsPathAlias(List<String> path) {
    String name = path.get(path.size() - 1);
    Predicate<FromItem> isTable =
        item ->
            item.alias().isEmpty()
                && item.source() instanceof NamedTable table
                && foldPath(qualifyPath(table)).equals(path);
    Predicate<FromItem> isHomonym =
        isTable.negate().and(item -> SqlTypes.isSameName(item.getName(), name));
    boolean isJoinedToHomonym = false;
    boolean hasCapturableColumn = false;
    for (Query scope : query.findNodes(Query.class)) {
      List<FromItem> ownTables = scope.findOwnNodes(FromItem.class);
      boolean hasTable = ownTables.stream().anyMatch(isTable);
      isJoinedToHomonym |= hasTable && ownTables.stream().anyMatch(isHomonym);
      hasCapturableColumn |=
          (!hasTable || ownTables.stream().anyMatch(isHomonym))
              && scope.findOwnNodes(SqlExpression.ColumnReference.class).stream()
                  .anyMatch(column -> hasPrefix(column.path(), path));
    }
    hasCapturableColumn =
        hasCapturableColumn && (query.hasNode(FromItem.class, isHomonym) || mayBeColumn(name));
    boolean hasShortQualifier =
        query.hasNode(SqlExpression.class, node -> hasQualifier(node, name));
    if (hasCapturableColumn && hasShortQualifier) {
      throw StagewriteException.ofInvalidInput(
          "The statement qualifies columns both with %s and with %s, which can be different tables. Give them aliases",
          String.join(".", path), name);
    }
    return hasCapturableColumn || (isJoinedToHomonym && !hasShortQualifier);
  }

  /** Returns false only if nothing in the statement has a column or parameter {@code name}. */
  private boolean mayBeColumn(String name) {
    // A string can name a field of a struct, or a column of a PIVOT.
    return replacements.size() < externalTables.size()
        || tokens.stream()
            .anyMatch(
                token -> token.kind() == Token.Kind.STRING && containsWord(token.text(), name))
        || mayDefineName(name)
        || mayBeSourceColumn.test(name);
  }

  /**
   * Returns whether {@code name} occurs other than as a table, a qualifier or an unqualified value.
   */
  private boolean mayDefineName(String name) {
    TextEdits edits = new TextEdits(sql);
    Set<SqlExpression.ColumnReference> markers = new HashSet<>();
    for (DottedName candidate : DottedName.listNames(tokens)) {
      int endIndex = candidate.getEndIndex();
      if (SqlTypes.isSameName(candidate.getLast().getName(), name)
          && !replacements.containsKey(candidate)
          && !(endIndex < tokens.size() && tokens.get(endIndex).matches("."))) {
        String marker = MARKER_PREFIX + candidate.startIndex();
        markers.add(new SqlExpression.ColumnReference(marker));
        edits.replaceTokens(candidate.getLast(), candidate.getLast(), Sql.quoteIdentifier(marker));
      }
    }
    return InvalidInputs.tryCompute(() -> parser.apply(edits.applyEdits()))
        .filter(
            marked -> marked.findNodes(SqlExpression.ColumnReference.class).containsAll(markers))
        .filter(
            marked ->
                !marked.hasNode(
                    SqlExpression.Lambda.class,
                    lambda ->
                        lambda
                            .parameters()
                            .hasNode(SqlExpression.ColumnReference.class, markers::contains)))
        .isEmpty();
  }

  /** Returns whether {@code text} has {@code word}, in any case, outside a longer word. */
  public static boolean containsWord(String text, String word) {
    return Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(word) + "(?!\\w)").matcher(text).find();
  }

  /** Returns whether {@code node} itself has a name of the form {@code tableName.column}. */
  private static boolean hasQualifier(SqlExpression node, String tableName) {
    List<String> prefix = List.of(SqlTypes.foldName(tableName));
    if (node instanceof SqlExpression.Star star) {
      return SqlTypes.isSameName(star.tableName(), tableName)
          || Stream.concat(
                  star.exclusions().stream(),
                  star.renames().stream().map(SqlExpression.Star.Rename::column))
              .anyMatch(column -> hasPrefix(column.path(), prefix));
    }
    // The parser leaves t.x in t.x.upper() among the qualifiers of the function.
    return node instanceof SqlExpression.Call call
        ? hasPrefix(call.path().subList(0, call.path().size() - 1), prefix)
        : node instanceof SqlExpression.ColumnReference column && hasPrefix(column.path(), prefix);
  }

  private static boolean hasPrefix(List<String> path, List<String> foldedPrefix) {
    return path.size() > foldedPrefix.size()
        && foldPath(path.subList(0, foldedPrefix.size())).equals(foldedPrefix);
  }

  private static List<String> foldPath(List<String> path) {
    return path.stream().map(SqlTypes::foldName).toList();
  }
}
