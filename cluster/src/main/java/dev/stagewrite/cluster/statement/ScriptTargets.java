package dev.stagewrite.cluster.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.planner.statement.Warehouse;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.sql.statement.Statement.ObjectKind;
import dev.stagewrite.sql.statement.StatementTarget;
import dev.stagewrite.sql.statement.TokenReader;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Locates what each statement of a script changes. The text decides, because a stored location is
 * wrong after the warehouse has moved.
 */
final class ScriptTargets {
  private final Warehouse warehouse;
  private final List<String> statements;

  ScriptTargets(Environment environment, SqlRequest script) {
    warehouse = new Warehouse(environment);
    statements = script.listStatements();
  }

  /** Returns the location of the table, view or macro that a statement changes or drops. */
  Optional<Location> findLocation(int number) {
    return findTarget(number).flatMap(this::locateTarget);
  }

  /** Returns the table in which a statement runs a job, unless its condition fails. */
  Optional<Location> findWrittenTable(int number) {
    return findTable(number, /* isDrop= */ false);
  }

  Optional<Location> findDroppedTable(int number) {
    return findTable(number, /* isDrop= */ true);
  }

  boolean isConditional(int number) {
    return findTarget(number).filter(StatementTarget::isConditional).isPresent();
  }

  boolean isCreation(int number) {
    return new TokenReader(statements.get(number - 1)).skipPhrase("CREATE");
  }

  /** Returns the statements after {@code number} that write {@code table}. */
  IntStream streamLaterWrites(Location table, int number) {
    return IntStream.rangeClosed(number + 1, statements.size())
        .filter(later -> findWrittenTable(later).equals(Optional.of(table)));
  }

  private Optional<Location> findTable(int number, boolean isDrop) {
    return findTarget(number)
        .filter(target -> target.kind() == ObjectKind.TABLE && target.isDrop() == isDrop)
        .flatMap(this::locateTarget);
  }

  private Optional<StatementTarget> findTarget(int number) {
    return StatementTarget.findInStatement(statements.get(number - 1));
  }

  private Optional<Location> locateTarget(StatementTarget target) {
    try {
      return Optional.of(
          target.kind() == ObjectKind.TABLE
              ? warehouse.locateTable(target.name())
              : warehouse.locateDefinition(target.kind(), target.name()));
    } catch (StagewriteException e) {
      // The statement with the invalid name fails when it runs.
      return Optional.empty();
    }
  }
}
