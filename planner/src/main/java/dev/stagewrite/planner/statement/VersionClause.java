package dev.stagewrite.planner.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.planner.source.InputLocator;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.statement.QualifiedName;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import java.time.Instant;
import java.util.List;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.TableMetadata;

/**
 * {@code AT (VERSION => value)} or {@code AT (TIMESTAMP => value)} after the table {@code name}.
 */
record VersionClause(Environment environment, Engine engine, QualifiedName name, Item clause) {

  /** Returns the version as {@code --input-version} takes it. */
  String selectVersion(Location location) {
    if (clause.alias().equalsIgnoreCase("VERSION")) {
      return evaluateValue("(%s)::VARCHAR");
    }
    long timeMillis = Long.parseLong(evaluateValue("epoch_ms((%s)::TIMESTAMPTZ)"));
    List<HistoryEntry> log =
        new InputLocator(environment)
            .findMetadata(name.toString(), location)
            .map(TableMetadata::snapshotLog)
            .orElse(List.of());
    return log.stream()
        .filter(entry -> entry.timestampMillis() <= timeMillis)
        .reduce((earlier, later) -> later)
        .map(entry -> String.valueOf(entry.snapshotId()))
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput(
                    "Table %s has no retained version at %s%s",
                    name,
                    Instant.ofEpochMilli(timeMillis),
                    log.isEmpty()
                        ? ""
                        : "; its history starts at "
                            + Instant.ofEpochMilli(log.get(0).timestampMillis())));
  }

  private String evaluateValue(String format) {
    String expression = SyntaxPrinter.formatExpression(engine, clause.expression());
    List<String> values =
        clause.expression().hasNode(Query.class)
            ? List.of()
            : engine.query(
                "FROM (%s) AS clause(value) WHERE value IS NOT NULL"
                    .formatted(
                        SelectStatement.parse(engine, "SELECT " + format.replace("%s", expression))
                            .sql()),
                row -> row.getString(1));
    if (values.size() != 1) {
      throw StagewriteException.ofInvalidInput(
          "The AT clause of table %s must be a constant other than NULL", name);
    }
    return values.get(0);
  }
}
