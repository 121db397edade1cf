package dev.stagewrite.query.statement;

import static java.util.Objects.requireNonNullElse;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.DeepQueries;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.plan.Session;
import dev.stagewrite.planner.PlanningEngineCache;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.statement.Definition;
import dev.stagewrite.planner.statement.StatementBinder;
import dev.stagewrite.planner.statement.TableResolver;
import dev.stagewrite.planner.statement.Warehouse;
import dev.stagewrite.sql.analysis.FunctionCatalog;
import dev.stagewrite.sql.statement.QualifiedName;
import dev.stagewrite.sql.statement.RowChange;
import dev.stagewrite.sql.statement.Statement;
import dev.stagewrite.sql.statement.Statement.IfExists;
import dev.stagewrite.sql.statement.Statement.ObjectKind;
import dev.stagewrite.sql.statement.StatementParser;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses one statement and resolves its names. It changes nothing. */
public final class StatementPlanner {

  private final Environment environment;
  private final Engine engine;
  private final SqlRequest request;
  private final Warehouse warehouse;

  private StatementPlanner(Environment environment, Engine engine, SqlRequest request) {
    this.environment = environment;
    this.engine = engine;
    this.request = request;
    warehouse = new Warehouse(environment);
  }

  /** Plans the one statement of {@code request}, whose parameters are bound. */
  public static StatementPlan planStatement(
      Environment environment, PlanningEngineCache engines, SqlRequest request) {
    Session session = new Session(request.timeZone(), environment.clock().millis());
    return DeepQueries.runTask(
        request.sql(),
        () ->
            engines.useEngine(
                session,
                List.of(),
                engine ->
                    new StatementPlanner(environment, engine, request).planText(request.sql())));
  }

  private StatementPlan planText(String sql) {
    Statement statement = StatementParser.parseStatement(engine, sql);
    WarehouseReader reader = new WarehouseReader(warehouse);
    if (statement instanceof Statement.Select select) {
      return planQuery(select.sql());
    }
    if (statement instanceof Statement.Write write) {
      return planWrite(write, sql);
    }
    if (statement instanceof Statement.Explain explain) {
      return planExplain(explain.sql());
    }
    if (statement instanceof Statement.Describe describe) {
      boolean isInput =
          request.inputs().keySet().stream().anyMatch(describe.name().toString()::equalsIgnoreCase);
      return !isInput && warehouse.hasTable(warehouse.locateTable(describe.name()))
          ? new StatementPlan.ReturnRows(reader.describeTable(describe.name()))
          : planQuery(describe.sql());
    }
    if (statement instanceof Statement.ShowCreate show) {
      return new StatementPlan.ReturnRows(reader.showDefinition(show.kind(), show.name()));
    }
    if (statement instanceof Statement.ShowObjects show) {
      return new StatementPlan.ReturnRows(reader.listObjects(show.kind(), show.namespace()));
    }
    if (statement instanceof Statement.ShowNamespaces) {
      return new StatementPlan.ReturnRows(reader.listNamespaces());
    }
    if (statement instanceof Statement.CreateNamespace create) {
      warehouse.locateNamespace(create.name());
      return new StatementPlan.ChangeNothing("Namespace " + create.name() + " needs no creation");
    }
    return statement instanceof Statement.CreateDefinition create
        ? planDefinition(create)
        : planDrop((Statement.Drop) statement);
  }

  /** On a cluster, a large query runs as a job of a table that never gets a version. */
  private StatementPlan planQuery(String sql) {
    Location parent =
        requireNonNullElse(
            environment.findRecordRoot(), Location.of(ScratchDirectory.getDefaultRoot()));
    QueryRequest query =
        Inspection.ofInputs(request.rowLimit())
            .toRequest(Table.at(environment, parent.resolve("_queries")), sql)
            .withInputs(request.inputs())
            .withCsvOptions(request.csvOptions())
            .withJsonOptions(request.jsonOptions())
            .withTimeZone(request.timeZone());
    TableResolver resolver = new TableResolver(environment, engine, query);
    QueryRequest resolved =
        resolver.addInputs(query.withSql(resolver.resolveQuery(sql, name -> true)));
    return new StatementPlan.RunQuery(
        selectInputs(resolved, SqlParser.parseQuery(engine, resolved.sql())));
  }

  /** An input of the script that this statement does not read may not exist yet. */
  private static QueryRequest selectInputs(QueryRequest query, Query tree) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    tree.listExternalTables().forEach(table -> names.add(String.join(".", table.path())));
    Map<String, List<Location>> inputs = new TreeMap<>(query.inputs());
    inputs.keySet().removeIf(name -> !names.contains(name));
    return query.withInputs(inputs);
  }

  private StatementPlan planExplain(String sql) {
    StatementPlan plan = planText(sql);
    if (plan instanceof StatementPlan.RunQuery run) {
      QueryRequest query = run.request();
      return new StatementPlan.ExplainJob(
          QueryRequest.of(request.jobId(), query.table(), query.sql(), query.inputs())
              .withInputVersions(query.inputVersions())
              .withCsvOptions(query.csvOptions())
              .withJsonOptions(query.jsonOptions())
              .withTimeZone(query.timeZone()));
    }
    if (plan instanceof StatementPlan.RunJob run) {
      return new StatementPlan.ExplainJob(run.request());
    }
    throw StagewriteException.ofInvalidInput(
        "EXPLAIN needs a query, or a statement that writes a table");
  }

  private StatementPlan planWrite(Statement.Write statement, String sql) {
    QualifiedName name = statement.table();
    Location location = warehouse.locateTable(name);
    Table table = Table.at(environment, location);
    Optional<TableHead> head = table.findHead();
    if (statement instanceof Statement.CreateTable create) {
      if (head.isEmpty() && warehouse.findDefinition(ObjectKind.VIEW, name).isPresent()) {
        throw warehouse.describeAbsence(ObjectKind.TABLE, name);
      }
      if (create.ifExists() == IfExists.SKIP
          && StatementBinder.existsWithoutJob(table, head, request.jobId())) {
        return new StatementPlan.ChangeNothing("Table " + name + " already exists");
      }
    } else if (head.isEmpty()) {
      return ignoreAbsence(
          ObjectKind.TABLE,
          name,
          statement instanceof Statement.AlterTable alter && alter.ignoresAbsence());
    }
    QueryRequest job =
        request.toQueryRequest(location).withSql(sql).withMode(StatementBinder.getMode(statement));
    QueryRequest reduced = selectInputs(job, collectNodes(statement));
    String newChecks =
        String.join(
                " ",
                TableProperties.listChecks(
                    Optional.empty(), StatementBinder.getProperties(statement), job.mode()))
            .toLowerCase(Locale.ROOT);
    Map<String, List<Location>> inputs = new TreeMap<>(job.inputs());
    inputs.keySet().removeIf(input -> !newChecks.contains(input.toLowerCase(Locale.ROOT)));
    inputs.putAll(reduced.inputs());
    QueryRequest checked = job.withInputs(inputs);
    // A stored check may read any input.
    return new StatementPlan.RunJob(
        TableProperties.listChecks(head, Map.of(), job.mode()).isEmpty() ? checked : job,
        Stream.of(reduced, checked, job).distinct().toList());
  }

  private Query collectNodes(Statement.Write statement) {
    if (statement instanceof RowChange change) {
      return change.collectNodes();
    }
    String query =
        statement instanceof Statement.Insert insert
            ? insert.query()
            : statement instanceof Statement.CreateTable create ? create.query() : null;
    return SqlParser.parseQuery(engine, requireNonNullElse(query, "SELECT 1"));
  }

  private StatementPlan ignoreAbsence(ObjectKind kind, QualifiedName name, boolean isIgnored) {
    StagewriteException failure = warehouse.describeAbsence(kind, name);
    if (!isIgnored
        || (kind == ObjectKind.TABLE
            && warehouse.findDefinition(ObjectKind.VIEW, name).isPresent())) {
      throw failure;
    }
    return new StatementPlan.ChangeNothing(StagewriteException.describeFailure(failure));
  }

  private StatementPlan planDefinition(Statement.CreateDefinition create) {
    QualifiedName name = create.name();
    Location location = warehouse.locateDefinition(create.kind(), name);
    Optional<StoredObject> stored = environment.store().getObject(location);
    if (isDefined(stored, location) && create.ifExists() != IfExists.REPLACE) {
      String reason = Warehouse.formatKind(create.kind()) + " " + name + " already exists";
      if (create.ifExists() == IfExists.FAIL) {
        throw StagewriteException.ofInvalidInput(
            "%s. To change it, write CREATE OR REPLACE", reason);
      }
      return new StatementPlan.ChangeNothing(reason);
    }
    Location namespace = location.listAncestors().get(1);
    if (warehouse.hasTable(namespace)) {
      throw StagewriteException.ofInvalidInput("Cannot create %s inside table %s", name, namespace);
    }
    TableResolver resolver =
        new TableResolver(
            environment, engine, request.toQueryRequest(location).withInputs(Map.of()));
    if (create.kind() == ObjectKind.VIEW) {
      refuseTable(name);
      resolver.expandView(name, create.sql());
    } else if (FunctionCatalog.isBuiltIn(engine, name.getName())) {
      throw StagewriteException.ofInvalidInput(
          "Macro %s has the name of one of DuckDB's functions", name);
    } else {
      resolver.parseMacro(name, create.sql()).checkBody(engine);
    }
    return writeDefinition(create.kind(), name, stored, create.sql());
  }

  private StatementPlan planDrop(Statement.Drop drop) {
    QualifiedName name = drop.name();
    if (drop.kind() == ObjectKind.TABLE) {
      return WarehouseChange.planDrop(environment, name.toString(), warehouse.locateTable(name))
          .<StatementPlan>map(StatementPlan.ApplyChange::new)
          .orElseGet(() -> ignoreAbsence(drop.kind(), name, drop.ignoresAbsence()));
    }
    Location location = warehouse.locateDefinition(drop.kind(), name);
    Optional<StoredObject> stored = environment.store().getObject(location);
    if (isDefined(stored, location)) {
      return writeDefinition(drop.kind(), name, stored, null);
    }
    if (drop.kind() == ObjectKind.VIEW) {
      refuseTable(name);
    }
    return ignoreAbsence(drop.kind(), name, drop.ignoresAbsence());
  }

  private void refuseTable(QualifiedName name) {
    if (warehouse.hasTable(warehouse.locateTable(name))) {
      throw StagewriteException.ofInvalidInput("%s is a table, and not a view", name);
    }
  }

  /** A corrupt record counts, so that DROP and CREATE OR REPLACE remove it. */
  private static boolean isDefined(Optional<StoredObject> stored, Location location) {
    try {
      return stored
          .map(object -> Definition.FORMAT.decodeRecord(object.content(), location).sql())
          .isPresent();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      return true;
    }
  }

  private StatementPlan writeDefinition(
      ObjectKind kind, QualifiedName name, Optional<StoredObject> stored, @Nullable String sql) {
    return new StatementPlan.ApplyChange(
        new WarehouseChange(
            kind,
            name.toString(),
            warehouse.locateDefinition(kind, name),
            stored.map(StoredObject::etag).orElse(null),
            new Definition(sql, request.jobId())));
  }
}
