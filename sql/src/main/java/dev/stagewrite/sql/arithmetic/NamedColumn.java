package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import java.util.List;

/**
 * A column of a FROM clause, or a lambda's parameter.
 *
 * @param tableName empty if no name qualifies the column
 * @param needsQualifier true for each side's own copy of a key in USING
 * @param sources the columns of which it is the first that is not NULL. Only the key of a full join
 *     has several, and a lambda's parameter has none
 * @param joinedSources the columns that a key in USING stands for; none for another column
 */
record NamedColumn(
    String tableName,
    String name,
    Origin origin,
    boolean needsQualifier,
    List<Source> sources,
    List<Source> joinedSources) {
  /** A column of the instance {@code table}. */
  record Source(FromItem table, String name) {}

  NamedColumn(String name, Origin origin) {
    this("", name, origin, false, List.of(), List.of());
  }

  /** Returns the columns of tables that this column stands for. */
  List<Source> listSources() {
    return joinedSources.isEmpty() ? sources : joinedSources;
  }

  /** Returns those of {@code columns} in {@code qualifier.*}, or in {@code *} if it is empty. */
  static List<NamedColumn> selectColumns(List<NamedColumn> columns, String qualifier) {
    return columns.stream()
        .filter(
            column ->
                qualifier.isEmpty()
                    ? !column.needsQualifier
                    : column.tableName.equalsIgnoreCase(qualifier))
        .toList();
  }

  boolean hasPath(List<String> path) {
    return name.equalsIgnoreCase(path.get(path.size() - 1))
        && (path.size() == 1 || tableName.equalsIgnoreCase(path.get(path.size() - 2)));
  }

  Term toTerm() {
    return new Term(
        origin,
        new ColumnReference(tableName.isEmpty() ? List.of(name) : List.of(tableName, name)));
  }
}
