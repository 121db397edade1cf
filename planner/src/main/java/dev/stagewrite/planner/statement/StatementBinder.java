package dev.stagewrite.planner.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.CheckScope;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.JobProperties;
import dev.stagewrite.core.table.StoredChecks;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.planner.assignment.JsonColumns;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.PinnedDefinition;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.statement.Alteration;
import dev.stagewrite.sql.statement.QualifiedName;
import dev.stagewrite.sql.statement.RowChange;
import dev.stagewrite.sql.statement.Statement;
import dev.stagewrite.sql.statement.Statement.ObjectKind;
import dev.stagewrite.sql.statement.StatementParser;
import dev.stagewrite.sql.statement.TokenReader;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/**
 * Converts a request whose SQL names tables, or is a statement that writes, to one over inputs
 * alone. It runs when a job is planned, so a job's options have the user's text.
 */
public final class StatementBinder {

  /**
   * What the planner plans.
   *
   * @param completion converts the planned job to that of the statement; idempotent
   */
  public record Binding(
      QueryRequest request, Optional<TableHead> head, UnaryOperator<JobDefinition> completion) {}

  private final Environment environment;
  private final Engine engine;
  private final QueryRequest request;
  private final Optional<TableHead> head;
  private final TableResolver resolver;

  private StatementBinder(
      Environment environment, Engine engine, QueryRequest request, Optional<TableHead> head) {
    this.environment = environment;
    this.engine = engine;
    this.request = request;
    this.head = head;
    resolver = new TableResolver(environment, engine, request);
  }

  /** Binds {@code request}, whose parameters are bound, and whose table has {@code head}. */
  public static Binding bindRequest(
      Environment environment, Engine engine, QueryRequest request, Optional<TableHead> head) {
    return new StatementBinder(environment, engine, request, head).bindWithChecks();
  }

  /** Returns the views and macros that {@link #bindRequest} expands. */
  public static List<PinnedDefinition> listDefinitions(
      Environment environment, Engine engine, QueryRequest request, Optional<TableHead> head) {
    StatementBinder binder = new StatementBinder(environment, engine, request, head);
    binder.bindWithChecks();
    return binder.resolver.listDefinitions();
  }

  private Binding bindWithChecks() {
    Binding binding = StatementParser.isWrite(request.sql()) ? bindStatement() : bindQuery();
    TableProperties.listChecks(Optional.empty(), binding.request().properties(), request.mode())
        .forEach(this::checkStoredNames);
    // The names of a check's own scope have no namespace.
    List<String> checks =
        request.checks().stream().map(check -> resolveIfValid(check, name -> false)).toList();
    return new Binding(
        resolver.addInputs(binding.request().withChecks(checks)),
        binding.head(),
        job ->
            PinnedDefinition.addToJob(binding.completion().apply(job), resolver.listDefinitions()));
  }

  /** Returns the mode of the job of {@code statement}. */
  public static WriteMode getMode(Statement.Write statement) {
    if (statement instanceof RowChange) {
      return WriteMode.MERGE;
    }
    return statement instanceof Statement.CreateTable ? WriteMode.OVERWRITE : WriteMode.APPEND;
  }

  /** Returns the table properties that {@code statement} sets; an empty value removes one. */
  public static Map<String, String> getProperties(Statement.Write statement) {
    if (statement instanceof Statement.AlterTable alter
        && alter.alteration() instanceof Alteration.SetProperties change) {
      return change.changes();
    }
    return statement instanceof Statement.CreateTable create ? create.properties() : Map.of();
  }

  /**
   * Returns whether a CREATE TABLE with {@code jobId} finds {@code table} with {@code head}. That
   * job's own commit does not count, nor does the empty table that a catalog gets when a job opens.
   */
  public static boolean existsWithoutJob(Table table, Optional<TableHead> head, String jobId) {
    if (head.isEmpty() || head.get().hasPublished(jobId)) {
      return false;
    }
    Optional<JobState> state =
        new JobStateMachine(table, jobId).findState().map(JobStateMachine.Observation::state);
    return state.map(JobState::result).isEmpty()
        && !new JobProperties(head.get()).isPlaceholder(state.isPresent());
  }

  /** Beside an input, a name without a namespace may be a misspelled input, and so is no table. */
  private Binding bindQuery() {
    return createBinding(
        request.withSql(resolveIfValid(request.sql(), name -> request.inputs().isEmpty())));
  }

  /** The planner reports a text that is not one SELECT. */
  private String resolveIfValid(String sql, Predicate<String> mayBeTable) {
    return isOneQuery(sql) ? resolver.resolveQuery(sql, mayBeTable) : sql;
  }

  private boolean isOneQuery(String sql) {
    SelectStatement.checkText(sql);
    return SqlParser.tryParseStatements(engine, sql)
        .filter(statements -> statements.size() == 1)
        .isPresent();
  }

  /** A stored check also binds the writers that have another warehouse, or none. */
  private void checkStoredNames(String check) {
    if (!isOneQuery(check)) {
      return;
    }
    CheckScope scope =
        StoredChecks.findScope(
                head.map(TableHead::metadata).orElse(null), check, request.toCheckScope())
            .addNames(request.toCheckScope());
    new TableResolver(environment, engine, request)
        .findExternalName(check, scope::hasName)
        .ifPresent(
            label -> {
              throw StagewriteException.ofInvalidInput(
                  "Cannot store the check '%s': %s is outside its scope. A stored check binds every writer, also one without this warehouse, so it reads only job_result, job_version (the table after the commit), job_base and the job's inputs, and calls no macro. To use warehouse names in one job, pass --check",
                  check.strip(), label);
            });
  }

  private Binding createBinding(QueryRequest resolved) {
    return new Binding(resolved, head, UnaryOperator.identity());
  }

  private Binding bindStatement() {
    Warehouse warehouse = new Warehouse(environment);
    if (!(StatementParser.parseStatement(engine, request.sql())
            instanceof Statement.Write statement)
        || request.mode() != getMode(statement)
        || !(statement.table().toString().equals(RowChange.TARGET_NAME)
            || warehouse.locateTable(statement.table()).equals(request.table()))) {
      throw StagewriteException.ofInvalidInput(
          "The SQL must be exactly one SELECT statement. Run other statements with stagewrite sql");
    }
    if (statement instanceof Statement.CreateTable create) {
      return bindCreate(create);
    }
    TableHead base =
        head.orElseThrow(() -> warehouse.describeAbsence(ObjectKind.TABLE, statement.table()));
    if (statement instanceof Statement.AlterTable alter) {
      return bindAlter(alter, base);
    }
    if (statement instanceof Statement.Insert insert) {
      return createBinding(
          request.withSql(
              insert.formatSql(
                  insert.table().parts().stream()
                      .map(Sql::quoteIdentifier)
                      .collect(Collectors.joining(".")),
                  resolver.resolveQuery(insert.query(), name -> true))));
    }
    return bindChange(statement.table());
  }

  private Binding bindChange(QualifiedName table) {
    TokenReader reader = new TokenReader(request.sql());
    // TRUNCATE takes no alias.
    String sql =
        resolver.resolveChange(
            reader.skipPhrase("TRUNCATE TABLE") || reader.skipPhrase("TRUNCATE")
                ? "DELETE FROM " + reader.readText()
                : request.sql());
    RowChange change = (RowChange) StatementParser.parseStatement(engine, sql);
    if (!change.table().toString().equals(RowChange.TARGET_NAME)) {
      throw StagewriteException.ofInvalidInput(
          "%s cannot change %s, because an input or a CTE has that name, or it has an AT clause",
          change.kind(), table);
    }
    return createBinding(request.withSql(sql));
  }

  private Binding bindCreate(Statement.CreateTable create) {
    boolean tableExists =
        existsWithoutJob(Table.at(environment, request.table()), head, request.jobId());
    if (tableExists && create.ifExists() != Statement.IfExists.REPLACE) {
      throw StagewriteException.ofInvalidInput(
          "Table %s already exists. To replace its rows, write CREATE OR REPLACE TABLE",
          create.table());
    }
    String query = create.query();
    String fields = create.partitionFields();
    // An open job does not prove that a job created the table: OR REPLACE opens on any table.
    boolean isMarkedPlaceholder =
        head.filter(found -> new JobProperties(found).isPlaceholder(/* hasOpenJob= */ false))
            .isPresent();
    QueryRequest resolved =
        request
            .withSql(
                query == null
                    ? formatEmptyQuery(
                        create.columns().stream()
                            .map(
                                column ->
                                    "CAST(NULL AS %s) AS %s"
                                        .formatted(
                                            column.typeSql(), Sql.quoteIdentifier(column.name()))))
                    : resolver.resolveQuery(query, name -> true))
            .withPartitionBy(fields == null || fields.isEmpty() ? List.of() : List.of(fields))
            .withUnpartitioned(fields == null ? isMarkedPlaceholder : fields.isEmpty())
            .withSortBy(create.sortTerms())
            .withProperties(listProperties(create));
    // A query states no constraint, so a column that it replaces keeps NOT NULL.
    Set<String> requiredNames =
        (query != null && tableExists
                ? head.orElseThrow().metadata().schema().columns().stream()
                    .filter(Types.NestedField::isRequired)
                    .map(Types.NestedField::name)
                : create.columns().stream()
                    .filter(Statement.ColumnDefinition::isRequired)
                    .map(Statement.ColumnDefinition::name))
            .map(SqlTypes::foldName)
            .collect(Collectors.toSet());
    return new Binding(
        resolved,
        head,
        job ->
            job.withDefinition(
                job.definition()
                    .withRequiredColumns(name -> requiredNames.contains(SqlTypes.foldName(name)))));
  }

  private Map<String, String> listProperties(Statement.CreateTable create) {
    Map<String, String> properties = new TreeMap<>();
    head.ifPresent(
        base -> properties.putAll(JsonColumns.followFields(base.metadata(), new Schema())));
    create
        .columns()
        .forEach(
            column ->
                properties.putAll(
                    JsonColumns.declareColumn(engine, column.name(), column.typeSql())));
    properties.putAll(create.properties());
    return properties;
  }

  /** An ALTER is an append of no rows, whose commit replaces the table's definition. */
  private Binding bindAlter(Statement.AlterTable alter, TableHead base) {
    TableDefinition definition =
        new AlterationPlanner(engine, Table.at(environment, request.table()), base, alter.table())
            .planAlteration(alter.alteration());
    Schema schema = definition.parseSpec().schema();
    Map<String, String> properties = JsonColumns.followFields(base.metadata(), schema);
    if (alter.alteration() instanceof Alteration.AddColumn add) {
      String path = String.join(".", add.path());
      if (base.metadata().schema().caseInsensitiveFindField(path) == null) {
        String storedPath = schema.findColumnName(schema.caseInsensitiveFindField(path).fieldId());
        properties.putAll(JsonColumns.declareColumn(engine, storedPath, add.typeSql()));
      }
    }
    properties.putAll(getProperties(alter));
    return new Binding(
        request
            .withSql(
                formatEmptyQuery(
                    schema.columns().stream()
                        .map(field -> "NULL AS " + Sql.quoteIdentifier(field.name()))))
            .withProperties(properties),
        Optional.empty(),
        job ->
            job.withDefinition(definition)
                .withProperties(
                    TableProperties.addCheckScopes(
                        head, properties, request.mode(), request.toCheckScope())));
  }

  private static String formatEmptyQuery(Stream<String> items) {
    return items.collect(Collectors.joining(", ", "SELECT ", " WHERE false"));
  }
}
