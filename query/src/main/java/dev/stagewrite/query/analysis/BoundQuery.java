package dev.stagewrite.query.analysis;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Optimizers;
import dev.stagewrite.query.engine.Sql;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A SELECT statement that is bound against empty tables with the columns of its inputs. */
public final class BoundQuery {
  private final Engine engine;
  private final SelectStatement statement;
  private final Map<String, List<Column>> scannedInputs = new TreeMap<>();
  private final JsonNode plan;

  /** Creates the empty tables in {@code engine}, where they stay, and binds the statement. */
  public BoundQuery(Engine engine, SelectStatement statement, Map<String, List<Column>> inputs) {
    this.engine = engine;
    this.statement = statement;

    inputs.forEach(this::createTable);
    plan = PlanJson.requireSuccess(bindStatement()).path("plans").path(0);
    for (JsonNode node : PlanJson.listObjects(plan)) {
      String tableName = PlanJson.getTableName(node);
      if (inputs.containsKey(tableName)) {
        scannedInputs.put(tableName, inputs.get(tableName));
      } else {
        checkCall(node);
      }
    }
  }

  private void createTable(String name, List<Column> columns) {
    engine.execute("CREATE OR REPLACE TABLE " + formatTable(name, columns));
  }

  /** Returns the name and the columns of a table, as CREATE TABLE takes them. */
  public static String formatTable(String name, List<Column> columns) {
    return Sql.quoteIdentifier(name)
        + columns.stream()
            .map(column -> Sql.quoteIdentifier(column.name()) + " " + column.type())
            .collect(Collectors.joining(", ", " (", ")"));
  }

  private JsonNode bindStatement() {
    return PlanJson.bindSql(engine, statement.sql());
  }

  /**
   * Returns whether the query refers to a column of a scanned input by name: with other column
   * names, it does not bind or has another plan.
   */
  public boolean usesColumnNames(String inputName) {
    List<Column> columns = requireNonNull(scannedInputs.get(inputName));
    List<Column> renamedColumns =
        IntStream.range(0, columns.size())
            .mapToObj(index -> new Column("stagewrite_unnamed_" + index, columns.get(index).type()))
            .toList();
    return !PlanJson.listStructure(plan)
        .equals(PlanJson.listStructure(bindWithColumns(Map.of(inputName, renamedColumns))));
  }

  /** Returns the plan for other columns of some inputs, or a missing node if it does not bind. */
  private JsonNode bindWithColumns(Map<String, List<Column>> columnsByInput) {
    columnsByInput.forEach(this::createTable);
    JsonNode otherPlan = bindStatement().path("plans").path(0);
    scannedInputs.forEach(this::createTable);
    return otherPlan;
  }

  /** Checks the calls that macros and views expand to. */
  private static void checkCall(JsonNode node) {
    String name = PlanJson.getFunctionName(node);
    if (PlanJson.getType(node).equals("LOGICAL_GET")) {
      FunctionRules.checkTableFunction(name);
    }
    FunctionRules.checkScalarFunction(name);
    if (FunctionRules.CLOCK_FUNCTIONS.contains(name)
        || (name.equals("age") && node.path("children").size() == 1)) {
      throw StagewriteException.ofInvalidInput(
          "Call %s() without a schema name, so that it returns the job's time on every worker",
          name);
    }
  }

  public SelectStatement getStatement() {
    return statement;
  }

  /** Returns the names of the inputs that the query scans. */
  public Set<String> getScannedInputs() {
    return scannedInputs.keySet();
  }

  /**
   * Returns the columns that DuckDB's optimizer keeps, by input name; all if its plan is
   * unreadable.
   */
  public Map<String, Set<String>> findColumnsRead() {
    JsonNode optimizedPlan;
    // The tables are empty, which would remove scans.
    engine.enableOnlyOptimizers(
        Optimizers.excludeNames(Optimizers.ALLOWED, Set.of("empty_result_pullup")));
    try {
      optimizedPlan =
          PlanJson.serializeSql(
              engine, "json_serialize_plan", statement.sql(), ", optimize := true");
    } finally {
      engine.enableOnlyOptimizers(Optimizers.ALLOWED);
    }
    // Below a recursive CTE, DuckDB keeps the unused columns of a view, which an input is in a
    // batch.
    boolean readsAllColumns =
        optimizedPlan.path("error").asBoolean()
            || PlanJson.listObjects(optimizedPlan).stream()
                .anyMatch(node -> PlanJson.getType(node).equals("LOGICAL_RECURSIVE_CTE"));
    Map<String, Set<String>> columnsRead = new TreeMap<>();
    scannedInputs.forEach(
        (name, columns) -> {
          Set<Integer> indexes =
              PlanJson.listObjects(optimizedPlan).stream()
                  .filter(node -> PlanJson.getTableName(node).equals(name))
                  .flatMap(node -> PlanJson.listColumnIndexes(node).stream())
                  .collect(Collectors.toSet());
          columnsRead.put(
              name,
              IntStream.range(0, columns.size())
                  .filter(index -> readsAllColumns || indexes.contains(index))
                  .mapToObj(index -> columns.get(index).name())
                  .collect(Collectors.toCollection(TreeSet::new)));
        });
    return columnsRead;
  }
}
