package dev.stagewrite.planner.refresh;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SqlPrinter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Lets DuckDB derive the types of the columns of one query, whose names are unique. */
public final class ColumnTypes {
  /** Two values of these types are identical if they compare as equal, unlike 0.0 and -0.0. */
  private static final Set<Kind> EXACT_KINDS =
      Set.of(
          Kind.BOOLEAN,
          Kind.DECIMAL,
          Kind.DATE,
          Kind.TIME,
          Kind.TIMESTAMP,
          Kind.TIMESTAMP_S,
          Kind.TIMESTAMP_MS,
          Kind.TIMESTAMP_NS,
          Kind.TIMESTAMPTZ,
          Kind.TIMESTAMPTZ_NS,
          Kind.VARCHAR,
          Kind.BLOB,
          Kind.UUID);

  private final Engine engine;
  private final Map<String, SqlType> types = new HashMap<>();

  /** {@code engine} has a table for each input. */
  public ColumnTypes(Engine engine) {
    this.engine = engine;
  }

  /** Derives the types of all columns in {@code operator}, which has no shared query. */
  void addColumns(Operator operator) {
    operator.listInputs().forEach(this::addColumns);
    if (operator instanceof Project project) {
      project.listCopiedColumns().forEach(this::copyType);
    }
    List<String> columns = operator.listColumns();
    if (!types.keySet().containsAll(columns)) {
      Operator quoted =
          Operators.mapScans(
              operator,
              scan -> new Scan(Sql.quoteIdentifier(scan.sourceName()), scan.sourceColumns()));
      engine
          .describeQuery(SqlPrinter.formatRelation(Operators.toRelation(quoted), columns))
          .forEach(column -> types.put(column.name(), column.type()));
    }
  }

  void copyType(String newColumn, String column) {
    types.put(newColumn, getType(column));
  }

  SqlType getType(String column) {
    return requireNonNull(types.get(column), column);
  }

  /** Returns whether equal values of {@code column} are identical. */
  boolean isExact(String column) {
    SqlType type = getType(column);
    return type.isInteger() || EXACT_KINDS.contains(type.getKind());
  }
}
