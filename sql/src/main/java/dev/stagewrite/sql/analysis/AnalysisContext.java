package dev.stagewrite.sql.analysis;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.syntax.InvalidInputs;
import dev.stagewrite.sql.syntax.ParsedQuery;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.SqlParser;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TextSpan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One version of a query. It is parsed, bound and described at most once, when a caller first needs
 * that. Its inputs must be tables of the engine meanwhile, because DuckDB cannot serialize a scan
 * of files.
 */
public final class AnalysisContext {
  /** A query with one of these errors is invalid, and fails again when it is bound to run. */
  static final Set<String> BINDING_ERROR_TYPES =
      Set.of("binder", "catalog", "parser", "permission");

  private final Engine engine;
  private final String sql;
  private final Map<String, List<Column>> inputs;
  private final Map<Class<?>, List<SqlNode>> nodesByType = new HashMap<>();
  private @Nullable ParsedQuery parsedQuery;
  private @Nullable List<SqlNode> nodes;
  private @Nullable BoundPlan plan;
  private @Nullable BoundForms boundForms;
  private @Nullable List<Column> columns;

  public AnalysisContext(Engine engine, String sql, Map<String, List<Column>> inputs) {
    this(engine, sql, inputs, null);
  }

  AnalysisContext(
      Engine engine,
      String sql,
      Map<String, List<Column>> inputs,
      @Nullable ParsedQuery parsedQuery) {
    this.engine = engine;
    this.sql = sql;
    this.inputs = inputs;
    this.parsedQuery = parsedQuery;
  }

  /** Runs {@code task} on {@code sql} while {@code engine} has an empty table for each input. */
  public static <T> T useEmptyTables(
      Engine engine,
      String sql,
      Map<String, List<Column>> inputs,
      Function<AnalysisContext, T> task) {
    try {
      inputs.forEach(
          (name, columns) ->
              engine.execute(
                  "CREATE OR REPLACE TEMPORARY TABLE " + BoundQuery.formatTable(name, columns)));
      return task.apply(new AnalysisContext(engine, sql, inputs));
    } finally {
      inputs
          .keySet()
          .forEach(
              name -> engine.execute("DROP TABLE IF EXISTS temp." + Sql.quoteIdentifier(name)));
    }
  }

  public Engine getEngine() {
    return engine;
  }

  public String getSql() {
    return sql;
  }

  /** Returns the columns of each input, by name. */
  public Map<String, List<Column>> getInputs() {
    return inputs;
  }

  private ParsedQuery getParsedQuery() {
    if (parsedQuery == null) {
      parsedQuery = SqlParser.parseStatement(engine, sql);
    }
    return parsedQuery;
  }

  public Query getQuery() {
    return getParsedQuery().getQuery();
  }

  /** Returns the location of an expression of {@link #getQuery} in {@link #getSql}. */
  public TextSpan getSpan(SqlExpression expression) {
    return getParsedQuery().getSpan(expression);
  }

  /** Returns the instances of {@code type} in the syntax tree, each after its descendants. */
  public <T extends SqlNode> List<T> findNodes(Class<T> type) {
    if (nodes == null) {
      nodes = getQuery().listNodes();
    }
    List<SqlNode> allNodes = nodes;
    return nodesByType
        .computeIfAbsent(type, unused -> allNodes.stream().filter(type::isInstance).toList())
        .stream()
        .map(type::cast)
        .toList();
  }

  public <T extends SqlNode> boolean hasNode(Class<T> type, Predicate<? super T> filter) {
    return findNodes(type).stream().anyMatch(filter);
  }

  /** Returns the unoptimized plan, which may have any error. */
  public BoundPlan tryBind() {
    if (plan == null) {
      plan = BoundPlan.bindSql(engine, sql);
    }
    return plan;
  }

  /**
   * Returns the unoptimized plan, which has no nodes if the query does not bind. Refuses a valid
   * query whose plan DuckDB cannot serialize, because no rule could check it.
   */
  public BoundPlan getPlan() {
    if (tryBind()
        .findError()
        .filter(error -> BINDING_ERROR_TYPES.contains(error.type()))
        .isEmpty()) {
      tryBind().requireValid();
    }
    return tryBind();
  }

  /** Returns the correspondence between the syntax tree and the plan. */
  public BoundForms getBoundForms() {
    if (boundForms == null) {
      boundForms = new BoundForms(this);
    }
    return boundForms;
  }

  /** Returns the result columns, or none if the query does not bind. Equal names get suffixes. */
  public List<Column> getColumns() {
    if (columns == null) {
      columns =
          InvalidInputs.tryCompute(() -> engine.describeQuery(Sql.formatSubquery(sql)))
              .orElse(List.of());
    }
    return columns;
  }

  /** Returns the version with the text {@code newSql}; this instance if that is unchanged. */
  public AnalysisContext withSql(String newSql) {
    return newSql.equals(sql) ? this : new AnalysisContext(engine, newSql, inputs);
  }

  /** Returns the version with the tree {@code newQuery}; this instance for {@link #getQuery}. */
  @SuppressWarnings("ReferenceEquality")
  public AnalysisContext withQuery(Query newQuery) {
    return newQuery == getQuery()
        ? this
        : withSql(SyntaxPrinter.formatQuery(engine, newQuery) + "\n");
  }

  /** Returns the text of {@code expression}, which is also the name of its column. */
  public String formatExpression(SqlExpression expression) {
    return SyntaxPrinter.formatExpression(engine, expression);
  }
}
