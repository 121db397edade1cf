package dev.stagewrite.sql.analysis;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Optimizers;
import dev.stagewrite.engine.Sql;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A SELECT statement that is bound against empty tables with the columns of its inputs. */
public final class BoundQuery {
  private final Engine engine;
  private final SelectStatement statement;
  private final String originalSql;
  private final Map<String, List<Column>> scannedInputs = new TreeMap<>();
  private final AnalysisContext context;

  /** Creates the empty tables in {@code engine}, where they stay, and binds the statement. */
  public BoundQuery(Engine engine, SelectStatement statement, Map<String, List<Column>> inputs) {
    this(engine, statement, inputs, UnaryOperator.identity());
  }

  /** Creates the empty tables in {@code engine}, and binds the result of {@code rewriter}. */
  public BoundQuery(
      Engine engine,
      SelectStatement original,
      Map<String, List<Column>> inputs,
      UnaryOperator<AnalysisContext> rewriter) {
    this.engine = engine;
    inputs.forEach(this::createTable);
    context = rewriter.apply(original.toContext(engine, inputs));
    statement = original.withSql(context.getSql());
    originalSql = original.sql();
    BoundPlan plan = context.getPlan();
    plan.requireValid();
    for (BoundOperator.TableScan scan : plan.listScans()) {
      List<Column> columns = inputs.get(scan.tableName());
      if (columns == null) {
        FunctionRules.checkTableFunction(scan.functionName());
      } else {
        scannedInputs.put(scan.tableName(), columns);
      }
    }
    plan.getExpressions().forEach(BoundQuery::checkCall);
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

  /**
   * Returns whether the query refers by name to one of {@code columnNames} of an input: with other
   * column names, it does not bind or has another plan.
   */
  public boolean usesColumnNames(String inputName, Set<String> columnNames) {
    List<Column> columns = requireNonNull(scannedInputs.get(inputName));
    List<Column> renamedColumns =
        IntStream.range(0, columns.size())
            .mapToObj(
                index ->
                    !columnNames.contains(columns.get(index).name())
                        ? columns.get(index)
                        : new Column("stagewrite_unnamed_" + index, columns.get(index).type()))
            .toList();
    // The rules write out stars, which use no name. Some queries bind only after a rule.
    String sql = BoundPlan.bindSql(engine, originalSql).isValid() ? originalSql : statement.sql();
    BoundPlan plan = BoundPlan.bindSql(engine, sql);
    createTable(inputName, renamedColumns);
    BoundPlan renamedPlan = BoundPlan.bindSql(engine, sql);
    createTable(inputName, columns);
    return !plan.listStructure().equals(renamedPlan.listStructure());
  }

  /** Checks the calls that macros and views expand to. */
  private static void checkCall(BoundExpression call) {
    String name = call.form().name();
    FunctionRules.checkScalarFunction(name);
    if (FunctionRules.CLOCK_FUNCTIONS.contains(name)
        || (name.equals("age") && call.operands().size() == 1)) {
      throw StagewriteException.ofInvalidInput(
          "Call %s() without a schema name, so that it returns the job's time on every worker",
          name);
    }
  }

  /** Returns the syntax tree, the plan and the columns of {@link #getStatement}. */
  public AnalysisContext getContext() {
    return context;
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
    BoundPlan optimizedPlan;
    // The tables are empty, which would remove scans.
    engine.enableOnlyOptimizers(
        Optimizers.excludeNames(Optimizers.ALLOWED, Set.of("empty_result_pullup")));
    try {
      optimizedPlan = BoundPlan.optimizeSql(engine, statement.sql());
    } finally {
      engine.enableOnlyOptimizers(Optimizers.ALLOWED);
    }
    // Below a recursive CTE, DuckDB keeps the unused columns of a view, which an input is in a
    // batch.
    boolean readsAllColumns =
        !optimizedPlan.isValid()
            || optimizedPlan.hasOperator(
                operator -> operator.hasKind(BoundOperator.Kind.LOGICAL_RECURSIVE_CTE));
    Map<String, Set<String>> columnsRead = new TreeMap<>();
    scannedInputs.forEach(
        (name, columns) -> {
          Set<Integer> indexes =
              optimizedPlan.listScans().stream()
                  .filter(scan -> scan.tableName().equals(name))
                  .flatMap(scan -> scan.columnIndexes().stream())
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
