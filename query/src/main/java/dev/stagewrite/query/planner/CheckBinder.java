package dev.stagewrite.query.planner;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.table.StoredChecks;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.analysis.BoundQuery;
import dev.stagewrite.query.analysis.SelectStatement;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.guard.EngineGuards;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.plan.Session;
import dev.stagewrite.query.source.InputSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Schema;

/** Refuses an invalid check before any batch runs; it would prevent the job from committing. */
public final class CheckBinder {
  /** The name under which a check sees the version that the job would replace. */
  public static final String BASE_NAME = "base";

  private CheckBinder() {}

  static void bindChecks(
      QueryRequest request,
      Session session,
      Optional<TableHead> head,
      Schema schema,
      Map<String, InputSource> inputs) {
    List<String> storedChecks =
        TableProperties.listChecks(head, request.properties(), request.mode());
    List<String> checks = new ArrayList<>(request.checks());
    checks.addAll(storedChecks);
    if (checks.isEmpty()) {
      return;
    }
    Set<String> formerNames =
        head.map(found -> StoredChecks.readFormerNames(found.metadata())).orElse(Set.of());
    for (String check : checks) {
      boolean isStored = storedChecks.contains(check);
      boolean isInherited =
          isStored
              && head.filter(found -> StoredChecks.isStoredCheck(found.metadata(), check))
                  .isPresent();
      Map<String, List<Column>> schemas = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      schemas.put(PinnedInput.TABLE_NAME, toColumns(schema));
      schemas.put(request.table().getName(), toColumns(schema));
      if (isInherited) {
        formerNames.forEach(name -> schemas.put(name, toColumns(schema)));
      }
      Map<String, InputSource> visibleInputs = new HashMap<>(inputs);
      visibleInputs.keySet().removeIf(schemas::containsKey);
      visibleInputs.forEach((name, source) -> schemas.put(name, source.getColumns()));
      schemas.putIfAbsent(
          BASE_NAME, toColumns(head.map(found -> found.metadata().schema()).orElse(schema)));
      formerNames.forEach(name -> schemas.putIfAbsent(name, toColumns(schema)));
      try (Engine engine = session.openEngine(ScratchDirectory.chooseDefaultRoot(), 1)) {
        SelectStatement statement = SelectStatement.parse(engine, check);
        BoundQuery query =
            new BoundQuery(
                engine,
                statement.withSql(EngineGuards.rewriteSql(engine, statement.sql(), schemas)),
                schemas);
        if (isInherited) {
          refuseAmbiguousInput(
              head.orElseThrow(), query.getScannedInputs(), visibleInputs.keySet());
        }
        query
            .findColumnsRead()
            .forEach(
                (name, columns) -> {
                  InputSource input = visibleInputs.get(name);
                  if (input == null) {
                    return;
                  }
                  if (isStored && formerNames.contains(name)) {
                    throw StagewriteException.ofInvalidInput(
                        "'%s' is both an input and a former name of the table, so a new stored check cannot read it. Rename the input",
                        name);
                  }
                  input.checkColumns(columns);
                });
      } catch (StagewriteException e) {
        throw new StagewriteException(
            e.getCode(), "Cannot run the check '" + check.strip() + "': " + e.getMessage(), e);
      }
    }
  }

  /** Refuses a stored check that reads no new row, but an input that may have its table's name. */
  private static void refuseAmbiguousInput(
      TableHead head, Set<String> scannedNames, Set<String> inputNames) {
    if (!scannedNames.stream()
        .allMatch(name -> inputNames.contains(name) || name.equals(BASE_NAME))) {
      return;
    }
    for (String name : scannedNames) {
      if (inputNames.contains(name) && StoredChecks.isPossibleFormerName(head.metadata(), name)) {
        throw StagewriteException.ofInvalidInput(
            "'%s' is an input and can be a former name of the table, which this stored check does not otherwise read. Store the check again with the table's present name, or with another name for the input",
            name);
      }
    }
  }

  private static List<Column> toColumns(Schema schema) {
    return PinnedInput.ofIceberg(PinnedInput.TABLE_NAME, schema, List.of()).columns();
  }
}
