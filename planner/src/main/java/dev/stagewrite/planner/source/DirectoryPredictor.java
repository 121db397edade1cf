package dev.stagewrite.planner.source;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TableSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Predicts the directories that a query reads, before any file is opened, by evaluating those of
 * its conditions that name only directory columns. It ignores SQL's scopes and outer joins: {@link
 * DirectoryPruner} verifies the prediction, so an error costs only another planning pass.
 */
final class DirectoryPredictor {
  private DirectoryPredictor() {}

  /** {@code isOtherInput} recognizes the names of the query's other inputs. */
  static Set<String> predictDirectories(
      Engine engine, Query query, FileSources input, Predicate<String> isOtherInput) {
    List<String> directories = List.copyOf(input.listDirectories());
    List<Set<String>> selections = new ArrayList<>();
    for (QueryBody.Select select : query.findNodes(QueryBody.Select.class)) {
      List<FromItem> tables = select.from().listTables();
      List<String> otherNames =
          tables.stream()
              .filter(
                  item ->
                      item.source() instanceof TableSource.NamedTable table
                          && isOtherInput.test(table.getName()))
              .map(FromItem::getName)
              .toList();
      if (otherNames.size() < tables.size()) {
        listConditions(select)
            .filter(condition -> readsOnlyDirectories(condition, input, otherNames))
            .flatMap(condition -> evaluateCondition(engine, condition, input, directories).stream())
            .reduce(
                (left, right) -> left.stream().filter(right::contains).collect(Collectors.toSet()))
            .ifPresent(selections::add);
      }
    }
    return selections.isEmpty()
        ? input.listDirectories()
        : selections.stream().flatMap(Set::stream).collect(Collectors.toSet());
  }

  private static Stream<SqlExpression> listConditions(QueryBody.Select select) {
    return Stream.concat(
            Stream.ofNullable(select.where()),
            select.from().findOwnNodes(TableSource.JoinedTables.class).stream()
                .flatMap(join -> Stream.ofNullable(join.condition())))
        .flatMap(condition -> condition.listConjuncts().stream());
  }

  private static boolean readsOnlyDirectories(
      SqlExpression condition, FileSources input, List<String> otherTableNames) {
    List<SqlExpression.ColumnReference> references =
        condition.findNodes(SqlExpression.ColumnReference.class);
    return !references.isEmpty()
        && !condition.hasNode(Query.class)
        && references.stream()
            .allMatch(
                reference ->
                    !otherTableNames.contains(reference.path().get(0))
                        && input.getDirectoryColumns().stream()
                            .anyMatch(
                                column -> SqlTypes.isSameName(column.name(), reference.getName())));
  }

  /** Returns empty if the condition has no value without the rest of the query. */
  private static Optional<Set<String>> evaluateCondition(
      Engine engine, SqlExpression condition, FileSources input, List<String> directories) {
    StringJoiner items = new StringJoiner(", ");
    items.add("unnest(range(" + directories.size() + ")) AS stagewrite_index");
    for (Column column : input.getDirectoryColumns()) {
      String values =
          directories.stream()
              .map(directory -> input.getValues(directory).get(column.name()))
              .map(text -> text == null ? "NULL" : Sql.quoteLiteral(text))
              .collect(Collectors.joining(", "));
      items.add(
          "unnest([%s])::%s AS %s"
              .formatted(values, column.type(), Sql.quoteIdentifier(column.name())));
    }
    String tableName =
        condition.findNodes(SqlExpression.ColumnReference.class).get(0).path().get(0);
    try {
      return Optional.of(
          Set.copyOf(
              engine.query(
                  "SELECT stagewrite_index FROM (SELECT %s) AS %s WHERE %s"
                      .formatted(
                          items,
                          Sql.quoteIdentifier(tableName),
                          SyntaxPrinter.formatExpression(engine, condition)),
                  row -> directories.get(row.getInt(1)))));
    } catch (StagewriteException e) {
      if (engine.isCancelled()) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
