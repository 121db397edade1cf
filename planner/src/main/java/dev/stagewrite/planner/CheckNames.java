package dev.stagewrite.planner;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.CheckScope;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.sql.syntax.SqlParser;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Resolves the table names of a check, in the same way when it is planned and when it runs. */
public final class CheckNames {
  private CheckNames() {}

  /** Returns one spelling of each name that {@code sql} reads as a table. */
  public static Set<String> listTableNames(Engine engine, String sql) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.addAll(
        SqlParser.parseQuery(engine, sql).listExternalTables().stream()
            .map(NamedTable::getName)
            .toList());
    return names;
  }

  /** Returns the meaning of each name of {@code scope} that {@code sql} reads as a table. */
  public static Map<String, CheckScope.Meaning> resolveNames(
      Engine engine, String sql, CheckScope scope, WriteMode mode) {
    Map<String, CheckScope.Meaning> meanings = new TreeMap<>();
    for (String name : listTableNames(engine, sql)) {
      scope
          .resolveName(name, mode.checksWholeVersion())
          .ifPresent(meaning -> meanings.put(name, meaning));
    }
    return meanings;
  }

  /** Refuses a job that lacks the input {@code name} of a stored check. */
  public static InputSource requireInput(String name, Optional<InputSource> input) {
    return input.orElseThrow(
        () ->
            StagewriteException.ofInvalidInput(
                "The check was stored with the input '%s', which this job lacks. Pass --input %s=LOCATION",
                name, name));
  }
}
