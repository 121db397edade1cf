package dev.stagewrite.planner.assignment;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlTypes;
import java.util.List;

/** Checks a write of all columns that says neither BY NAME nor BY POSITION. */
public final class ColumnOrder {
  private ColumnOrder() {}

  /**
   * Refuses a source column that has the name of a target column at another position.
   *
   * @param construct the subject of the error message
   * @param byNameSyntax the syntax that the message recommends for matching by name
   */
  public static void checkPositions(
      List<Column> sourceColumns,
      List<Column> targetColumns,
      String construct,
      String byNameSyntax) {
    List<String> targetNames = listFoldedNames(targetColumns);
    for (int index = 0; index < sourceColumns.size(); index++) {
      String name = sourceColumns.get(index).name();
      int targetIndex = targetNames.indexOf(SqlTypes.foldName(name));
      if (targetIndex >= 0 && targetIndex != index) {
        throw StagewriteException.ofInvalidInput(
            "%s is ambiguous: '%s' is column %d of the source, but column %d of the table. Write %s, or BY POSITION",
            construct, name, index + 1, targetIndex + 1, byNameSyntax);
      }
    }
  }

  /**
   * Returns whether {@code sourceColumns} have the names of {@code targetColumns} in another order.
   */
  public static boolean isReordered(List<Column> sourceColumns, List<Column> targetColumns) {
    List<String> sourceNames = listFoldedNames(sourceColumns);
    List<String> targetNames = listFoldedNames(targetColumns);
    return !sourceNames.equals(targetNames)
        && sourceNames.stream().sorted().toList().equals(targetNames.stream().sorted().toList());
  }

  private static List<String> listFoldedNames(List<Column> columns) {
    return columns.stream().map(column -> SqlTypes.foldName(column.name())).toList();
  }
}
