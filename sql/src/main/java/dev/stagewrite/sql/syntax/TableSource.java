package dev.stagewrite.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The origin of the rows of a {@link FromItem}. */
public sealed interface TableSource extends SqlNode {
  /** A subquery in FROM. */
  record DerivedTable(Query query) implements TableSource {
    @Override
    public DerivedTable mapChildren(NodeMapper mapper) {
      return new DerivedTable(mapper.mapChild(query));
    }
  }

  /**
   * A join.
   *
   * @param isImplicit whether a comma separates the tables
   */
  record JoinedTables(
      FromItem left,
      FromItem right,
      JoinedTables.Kind kind,
      Matching matching,
      @Nullable SqlExpression condition,
      List<String> usingColumns,
      boolean isImplicit,
      @Nullable Nearest nearest)
      implements TableSource {
    /** The rows that a join returns. */
    public enum Kind {
      INNER,
      LEFT,
      RIGHT,
      FULL,
      SEMI,
      ANTI,
      MARK,
      SINGLE,
      RIGHT_SEMI,
      RIGHT_ANTI
    }

    /** The way in which a join pairs rows. */
    public enum Matching {
      REGULAR,
      NATURAL,
      CROSS,
      POSITIONAL,
      ASOF,
      DEPENDENT,
      NEAREST
    }

    /** The ranking of a NEAREST join. */
    public record Nearest(
        SqlExpression ranking, long count, OrderKey.Direction direction, boolean isApproximate) {}

    /** Returns the sides whose columns are in the result. */
    public List<FromItem> listVisibleSides() {
      return switch (kind) {
        case SEMI, ANTI -> List.of(left);
        case RIGHT_SEMI, RIGHT_ANTI -> List.of(right);
        default -> List.of(left, right);
      };
    }

    @Override
    public JoinedTables mapChildren(NodeMapper mapper) {
      return new JoinedTables(
          mapper.mapChild(left),
          mapper.mapChild(right),
          kind,
          matching,
          mapper.mapOptional(condition),
          usingColumns,
          isImplicit,
          nearest == null
              ? null
              : new Nearest(
                  mapper.mapChild(nearest.ranking()),
                  nearest.count(),
                  nearest.direction(),
                  nearest.isApproximate()));
    }
  }

  /**
   * A table, view or CTE.
   *
   * @param version the unit and the value of an AT clause
   */
  record NamedTable(List<String> path, @Nullable Item version) implements TableSource {
    public String getName() {
      return path.get(path.size() - 1);
    }

    @Override
    public NamedTable mapChildren(NodeMapper mapper) {
      return version == null
          ? this
          : new NamedTable(path, mapper.mapItems(List.of(version)).get(0));
    }
  }

  /** The one row of a SELECT without FROM. */
  record NoTable() implements TableSource {
    @Override
    public NoTable mapChildren(NodeMapper mapper) {
      return this;
    }
  }

  /** PIVOT, or UNPIVOT if {@code valueNames} is not empty. */
  record Pivot(
      FromItem input,
      List<Item> aggregates,
      List<String> valueNames,
      List<Dimension> dimensions,
      List<String> groupNames,
      boolean includesNulls)
      implements TableSource {
    /** {@code keys IN (entries)}, or {@code names IN (entries)} in an UNPIVOT. */
    public record Dimension(
        List<SqlExpression> keys, List<String> names, List<Entry> entries, String enumName) {
      Dimension mapExpressions(NodeMapper mapper) {
        return new Dimension(
            mapper.mapList(keys),
            names,
            entries.stream()
                .map(
                    entry ->
                        new Entry(
                            entry.serializedValues(),
                            mapper.mapOptional(entry.expression()),
                            entry.alias()))
                .toList(),
            enumName);
      }
    }

    /** An element of the IN list: an expression, or the constants that the parser made of it. */
    public record Entry(
        List<String> serializedValues, @Nullable SqlExpression expression, String alias) {}

    public Pivot withAggregates(List<Item> newAggregates) {
      return new Pivot(
          input, List.copyOf(newAggregates), valueNames, dimensions, groupNames, includesNulls);
    }

    @Override
    public Pivot mapChildren(NodeMapper mapper) {
      return new Pivot(
          mapper.mapChild(input),
          mapper.mapItems(aggregates),
          valueNames,
          dimensions.stream().map(dimension -> dimension.mapExpressions(mapper)).toList(),
          groupNames,
          includesNulls);
    }
  }

  /** DESCRIBE, SUMMARIZE or SHOW, of a query or of the object at {@code path}. */
  record Show(Show.Kind kind, List<String> path, @Nullable Query query) implements TableSource {
    /** The statements, by DuckDB's names. */
    public enum Kind {
      SUMMARY,
      DESCRIBE,
      SHOW,
      SHOW_FROM,
      SHOW_SPECIAL
    }

    @Override
    public Show mapChildren(NodeMapper mapper) {
      return new Show(kind, path, mapper.mapOptional(query));
    }
  }

  /** A call of a table function. */
  record TableFunction(SqlExpression call, boolean hasOrdinality) implements TableSource {
    @Override
    public TableFunction mapChildren(NodeMapper mapper) {
      return new TableFunction(mapper.mapChild(call), hasOrdinality);
    }
  }

  /** VALUES. */
  record ValueRows(List<List<SqlExpression>> rows) implements TableSource {
    @Override
    public ValueRows mapChildren(NodeMapper mapper) {
      return new ValueRows(rows.stream().map(mapper::mapList).toList());
    }
  }
}
