package dev.stagewrite.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query without its WITH clause and its modifiers. */
public sealed interface QueryBody extends SqlNode {
  /** A SELECT. Without a FROM clause, the source of {@code from} is {@link NoTable}. */
  record Select(
      List<Item> items,
      FromItem from,
      @Nullable SqlExpression where,
      GroupBy groupBy,
      @Nullable SqlExpression having,
      @Nullable SqlExpression qualify,
      @Nullable Sample sample)
      implements QueryBody {
    /**
     * A GROUP BY clause.
     *
     * @param sets the indexes in {@code keys} of each grouping set
     */
    public record GroupBy(List<SqlExpression> keys, List<List<Integer>> sets, boolean isAll) {
      public static final GroupBy NONE = new GroupBy(List.of(), List.of(), false);
    }

    public Select(List<Item> items, FromItem from) {
      this(items, from, null, GroupBy.NONE, null, null, null);
    }

    public Select withItems(List<Item> newItems) {
      return new Select(List.copyOf(newItems), from, where, groupBy, having, qualify, sample);
    }

    public Select withFrom(FromItem newFrom) {
      return new Select(items, newFrom, where, groupBy, having, qualify, sample);
    }

    public Select withWhere(@Nullable SqlExpression newWhere) {
      return new Select(items, from, newWhere, groupBy, having, qualify, sample);
    }

    public Select withoutSample() {
      return new Select(items, from, where, groupBy, having, qualify, null);
    }

    /** Returns the instances of {@code type} in the select list, outside its subqueries. */
    public <T extends SqlNode> List<T> findItemNodes(Class<T> type) {
      return items.stream().flatMap(item -> item.expression().findOwnNodes(type).stream()).toList();
    }

    @Override
    public Select mapChildren(NodeMapper mapper) {
      return new Select(
          mapper.mapItems(items),
          mapper.mapChild(from),
          mapper.mapOptional(where),
          new GroupBy(mapper.mapList(groupBy.keys()), groupBy.sets(), groupBy.isAll()),
          mapper.mapOptional(having),
          mapper.mapOptional(qualify),
          sample);
    }
  }

  /** UNION, EXCEPT or INTERSECT of two or more queries. */
  record Compound(Kind kind, boolean isAll, List<Query> branches) implements QueryBody {
    /** The set operators. */
    public enum Kind {
      UNION,
      UNION_BY_NAME,
      EXCEPT,
      INTERSECT
    }

    @Override
    public Compound mapChildren(NodeMapper mapper) {
      return new Compound(kind, isAll, mapper.mapList(branches));
    }
  }

  /** A UNION that defines a CTE under WITH RECURSIVE, even if {@code step} does not read it. */
  record RecursiveUnion(
      String cteName,
      List<String> columnAliases,
      List<Item> keys,
      boolean isAll,
      Query anchor,
      Query step)
      implements QueryBody {
    @Override
    public RecursiveUnion mapChildren(NodeMapper mapper) {
      return new RecursiveUnion(
          cteName,
          columnAliases,
          mapper.mapItems(keys),
          isAll,
          mapper.mapChild(anchor),
          mapper.mapChild(step));
    }
  }
}
