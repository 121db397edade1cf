package dev.stagewrite.sql.analysis;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.syntax.InvalidInputs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Gives the columns that a client receives unique names. */
public final class ResultColumns {
  /**
   * In a subquery with the columns a, a and a_1, DuckDB names the second a_1 and the third a_1_1.
   */
  private static final Pattern DISPLACED_NAME_PATTERN = Pattern.compile("(?s).*_\\d+_\\d+");

  private ResultColumns() {}

  /** Returns the columns of {@code sql}. A repeated name gets a suffix that no other column has. */
  public static List<Column> describeResult(Engine engine, String sql) {
    List<Column> columns = engine.describeQuery(Sql.formatSubquery(sql));
    return columns.stream().map(Column::name).noneMatch(DISPLACED_NAME_PATTERN.asMatchPredicate())
        ? columns
        // DESCRIBE cannot precede every statement, but the others have no repeated names.
        : InvalidInputs.tryCompute(() -> engine.describeQuery(sql))
            .filter(written -> written.size() == columns.size())
            .map(written -> assignNames(columns, written.stream().map(Column::name).toList()))
            .orElse(columns);
  }

  private static List<Column> assignNames(List<Column> columns, List<String> writtenNames) {
    Set<String> reservedNames =
        new HashSet<>(writtenNames.stream().map(SqlTypes::foldName).toList());
    Set<String> seenNames = new HashSet<>();
    List<Column> results = new ArrayList<>();
    for (String writtenName : writtenNames) {
      String name = writtenName;
      if (!seenNames.add(SqlTypes.foldName(name))) {
        for (int suffix = 1; !reservedNames.add(SqlTypes.foldName(name)); suffix++) {
          name = writtenName + "_" + suffix;
        }
      }
      results.add(new Column(name, columns.get(results.size()).type()));
    }
    return List.copyOf(results);
  }
}
