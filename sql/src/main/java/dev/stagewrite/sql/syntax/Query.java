package dev.stagewrite.sql.syntax;

import dev.stagewrite.sql.syntax.Modifier.Limit;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A query at any depth of a statement.
 *
 * @param modifiers DISTINCT, ORDER BY and LIMIT, in the order in which they apply
 */
public record Query(List<Cte> ctes, QueryBody body, List<Modifier> modifiers) implements SqlNode {
  public Query(QueryBody body) {
    this(List.of(), body, List.of());
  }

  public Query withCtes(List<Cte> newCtes) {
    return new Query(List.copyOf(newCtes), body, modifiers);
  }

  public Query withBody(QueryBody newBody) {
    return new Query(ctes, newBody, modifiers);
  }

  public Query withModifiers(List<Modifier> newModifiers) {
    return new Query(ctes, body, List.copyOf(newModifiers));
  }

  /** Returns the first modifier of {@code type}. */
  public <T extends Modifier> Optional<T> findModifier(Class<T> type) {
    return modifiers.stream().filter(type::isInstance).map(type::cast).findFirst();
  }

  /** Returns the keys of DISTINCT ON and ORDER BY. */
  public List<SqlExpression> listSortKeys() {
    return modifiers.stream()
        .filter(modifier -> !(modifier instanceof Limit))
        .flatMap(modifier -> modifier.listChildren().stream())
        .map(SqlExpression.class::cast)
        .toList();
  }

  /** Returns the table references, at any depth, except those to an earlier CTE of this query. */
  public List<NamedTable> listExternalTables() {
    Query main = withCtes(List.of());
    List<NamedTable> tables = new ArrayList<>(main.findOwnNodes(NamedTable.class));
    main.findOwnNodes(SqlNode.class).stream()
        .flatMap(node -> node.listChildren().stream())
        .filter(Query.class::isInstance)
        .forEach(subquery -> tables.addAll(((Query) subquery).listExternalTables()));
    // A CTE is visible in the main query and in later CTEs.
    for (int index = ctes.size() - 1; index >= 0; index--) {
      Cte cte = ctes.get(index);

      tables.removeIf(
          table -> table.path().size() == 1 && table.getName().equalsIgnoreCase(cte.name()));
      tables.addAll(cte.query().listExternalTables());
    }
    return tables;
  }

  @Override
  public Query mapChildren(NodeMapper mapper) {
    return new Query(mapper.mapList(ctes), mapper.mapChild(body), mapper.mapList(modifiers));
  }
}
