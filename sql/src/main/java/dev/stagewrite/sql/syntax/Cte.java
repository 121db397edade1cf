package dev.stagewrite.sql.syntax;

import java.util.List;

/**
 * An entry of a WITH clause.
 *
 * @param keys the keys in USING KEY
 * @param aggregates the aggregates in USING KEY
 */
public record Cte(
    String name,
    List<String> columnAliases,
    Materialization materialization,
    List<Item> keys,
    List<Item> aggregates,
    Query query)
    implements SqlNode {
  /** The hint before the query, by DuckDB's names. */
  public enum Materialization {
    CTE_MATERIALIZE_DEFAULT,
    CTE_MATERIALIZE_ALWAYS,
    CTE_MATERIALIZE_NEVER
  }

  public Cte withMaterialization(Materialization newMaterialization) {
    return new Cte(name, columnAliases, newMaterialization, keys, aggregates, query);
  }

  @Override
  public Cte mapChildren(NodeMapper mapper) {
    return new Cte(
        name,
        columnAliases,
        materialization,
        mapper.mapItems(keys),
        mapper.mapItems(aggregates),
        mapper.mapChild(query));
  }
}
