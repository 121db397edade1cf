package dev.stagewrite.planner.statement;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.DeepQueries;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputResolver;
import dev.stagewrite.planner.source.PinnedDefinition;
import dev.stagewrite.sql.analysis.FunctionCatalog;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import dev.stagewrite.sql.statement.Macro;
import dev.stagewrite.sql.statement.MacroCalls;
import dev.stagewrite.sql.statement.QualifiedName;
import dev.stagewrite.sql.statement.RowChange;
import dev.stagewrite.sql.statement.Statement.ObjectKind;
import dev.stagewrite.sql.statement.StatementParser;
import dev.stagewrite.sql.statement.TableReferences;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlParser;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expands the views and macros of one statement, and makes each table that it names an input. All
 * names of one table and version become the same input, so the planner pins it once.
 */
public final class TableResolver {

  /** DuckDB's own names for the schema of the inputs. */
  private static final Set<List<String>> INPUT_QUALIFIERS =
      Set.of(List.of("main"), List.of("memory"), List.of("memory", "main"));

  private record Source(List<Location> locations, @Nullable String version) {}

  private final Environment environment;
  private final Engine engine;
  private final Warehouse warehouse;
  private final QueryRequest request;
  private final Map<Source, String> inputNames = new LinkedHashMap<>();
  private final Map<QualifiedName, Optional<String>> views = new HashMap<>();
  private final Map<QualifiedName, Optional<Macro>> macros = new HashMap<>();
  private final List<PinnedDefinition> definitions = new ArrayList<>();
  private final Set<Location> expandingDefinitions = new HashSet<>();

  /** The inputs of {@code request} hide the tables of their names. */
  public TableResolver(Environment environment, Engine engine, QueryRequest request) {
    this.environment = environment;
    this.engine = engine;
    this.request = request;
    warehouse = new Warehouse(environment);
  }

  /**
   * Returns the query {@code sql} over inputs alone.
   *
   * @param mayBeTable whether a name without a namespace, which no input has, may be a table
   */
  public String resolveQuery(String sql, Predicate<String> mayBeTable) {
    return resolveText(sql, this::parseQuery, request.inputs().keySet(), mayBeTable);
  }

  /** Returns the row change {@code sql}, in which the request's table has the target's name. */
  String resolveChange(String sql) {
    inputNames.put(new Source(List.of(request.table()), null), RowChange.TARGET_NAME);
    return resolveText(
        sql,
        text -> ((RowChange) StatementParser.parseStatement(engine, text)).collectNodes(),
        request.inputs().keySet(),
        name -> !name.equals(RowChange.TARGET_NAME));
  }

  /** Returns {@code resolved} with an input for each table that this resolver has found. */
  public QueryRequest addInputs(QueryRequest resolved) {
    Map<String, List<Location>> inputs = new LinkedHashMap<>(resolved.inputs());
    Map<String, String> versions = new HashMap<>(resolved.inputVersions());
    inputNames.forEach(
        (source, name) -> {
          if (!name.equals(RowChange.TARGET_NAME)) {
            inputs.put(name, source.locations());
            Optional.ofNullable(source.version()).ifPresent(version -> versions.put(name, version));
          }
        });
    return resolved.withInputs(inputs).withInputVersions(versions);
  }

  /**
   * Returns the first table, view or macro of the warehouse or a catalog that {@code sql} names. A
   * name that satisfies {@code isLocalName} hides a table.
   */
  Optional<String> findExternalName(String sql, Predicate<String> isLocalName) {
    if (environment.warehouse() != null) {
      new MacroCalls(this::parseQuery, this::findMacro).expandStatement(engine, sql);
    }
    return Stream.concat(
            definitions.stream().map(PinnedDefinition::label),
            new TableReferences(sql, this::parseQuery, name -> true)
                .listExternalTables().stream()
                    .filter(table -> isExternalTable(table, isLocalName))
                    .map(table -> "Table " + String.join(".", table.path())))
        .findFirst();
  }

  private boolean isExternalTable(NamedTable table, Predicate<String> isLocalName) {
    boolean isLocal = isLocalName.test(table.getName());
    if (!needsResolution(table, isLocal ? Set.of(table.getName()) : Set.of(), name -> true)) {
      return false;
    }
    QualifiedName name = new QualifiedName(table.path());
    return table.path().size() > 1
        || (!isLocal
            && (warehouse.hasTable(warehouse.locateTable(name))
                || warehouse.findDefinition(ObjectKind.VIEW, name).isPresent()));
  }

  /** Returns the views and macros that this resolver has expanded. */
  List<PinnedDefinition> listDefinitions() {
    return List.copyOf(definitions);
  }

  private Optional<String> pinDefinition(ObjectKind kind, QualifiedName name) {
    Optional<String> sql = warehouse.findDefinition(kind, name);
    sql.ifPresent(
        text ->
            definitions.add(
                PinnedDefinition.of(
                    Warehouse.formatKind(kind) + " " + name,
                    warehouse.locateDefinition(kind, name),
                    text)));
    return sql;
  }

  private Query parseQuery(String sql) {
    return DeepQueries.runTask(sql, () -> SqlParser.parseQuery(engine, sql));
  }

  private String resolveText(
      String sql,
      Function<String, Query> parser,
      Set<String> visibleInputs,
      Predicate<String> mayBeTable) {
    String expanded =
        environment.warehouse() == null
            ? sql
            : new MacroCalls(parser, this::findMacro).expandStatement(engine, sql);
    return new TableReferences(
            expanded, parser, name -> !visibleInputs.isEmpty() || mayHaveColumn(name))
        .replaceTables(
            table -> needsResolution(table, visibleInputs, mayBeTable),
            reference ->
                findInput(reference.name().toString(), visibleInputs)
                    .map(name -> resolveInput(name, reference))
                    .or(() -> resolveTable(reference)));
  }

  /** Returns whether a view or table found so far may have a column or field {@code name}. */
  private boolean mayHaveColumn(String name) {
    InputResolver inputs = new InputResolver(environment, engine);
    Stream<String> schemas =
        inputNames.entrySet().stream()
            .map(
                entry ->
                    inputs.openInput(
                        entry.getValue(), entry.getKey().locations(), entry.getKey().version()))
            .flatMap(input -> input.getColumns().stream())
            .map(column -> column.name() + " " + column.type());
    return Stream.concat(views.values().stream().flatMap(Optional::stream), schemas)
        .anyMatch(text -> TableReferences.containsWord(text, name));
  }

  private boolean needsResolution(
      NamedTable table, Set<String> visibleInputs, Predicate<String> mayBeTable) {
    boolean isInput = findInput(table.getName(), visibleInputs).isPresent();
    if (table.path().size() > 1) {
      return !isInput
          || !INPUT_QUALIFIERS.contains(table.path().subList(0, table.path().size() - 1));
    }
    return isInput
        ? table.version() != null
        : environment.warehouse() != null
            && Warehouse.isValidPart(table.getName())
            && mayBeTable.test(table.getName());
  }

  private static Optional<String> findInput(String name, Set<String> inputNames) {
    return inputNames.stream().filter(input -> SqlTypes.isSameName(input, name)).findAny();
  }

  private String resolveInput(String name, TableReferences.Reference reference) {
    return reference.version() == null
        ? Sql.quoteIdentifier(name)
        : addSource(name, requireNonNull(request.inputs().get(name)), reference);
  }

  /** Returns empty for an unknown name without a namespace, which DuckDB then reports. */
  private Optional<String> resolveTable(TableReferences.Reference reference) {
    QualifiedName name = reference.name();
    Location location = warehouse.locateTable(name);
    boolean isQualified = name.parts().size() > 1;
    if (inputNames.containsKey(new Source(List.of(location), null))
        || warehouse.hasTable(location)) {
      return Optional.of(
          addSource(
              (isQualified ? "" : Warehouse.DEFAULT_NAMESPACE + ".") + name,
              List.of(location),
              reference));
    }
    Optional<String> view = findView(name);
    if (view.isEmpty() ? isQualified : reference.version() != null) {
      throw warehouse.describeAbsence(ObjectKind.TABLE, name);
    }
    return view.map(sql -> "(" + sql + ")");
  }

  private String addSource(
      String name, List<Location> locations, TableReferences.Reference reference) {
    Item clause = reference.version();
    String version =
        clause == null
            ? null
            : new VersionClause(environment, engine, reference.name(), clause)
                .selectVersion(locations.get(0));
    return Sql.quoteIdentifier(
        inputNames.computeIfAbsent(
            new Source(locations, version),
            source -> chooseInputName(version == null ? name : name + "@" + version)));
  }

  /** Avoids the names of the other inputs, and of the statement's CTEs. */
  private String chooseInputName(String name) {
    boolean isUsed =
        Stream.concat(request.inputs().keySet().stream(), inputNames.values().stream())
                .anyMatch(other -> SqlTypes.isSameName(other, name))
            || SqlTypes.foldName(request.sql())
                .contains(SqlTypes.foldName(Sql.quoteIdentifier(name)));
    return isUsed ? chooseInputName(name + "_") : name;
  }

  private Optional<String> findView(QualifiedName name) {
    if (!views.containsKey(name)) {
      views.put(name, pinDefinition(ObjectKind.VIEW, name).map(sql -> expandView(name, sql)));
    }
    return requireNonNull(views.get(name));
  }

  /**
   * Returns the query of a view over inputs. It is bound by itself, because as a subquery it could
   * take a column or table that no longer exists from the statement around it.
   */
  public String expandView(QualifiedName name, String sql) {
    return expandDefinition(
        ObjectKind.VIEW,
        name,
        () -> {
          String resolved = resolveText(sql, this::parseQuery, Set.of(), table -> true);
          return DeepQueries.runTask(
              resolved, () -> checkView(SelectStatement.parse(engine, resolved).sql()));
        });
  }

  private String checkView(String sql) {
    Set<String> tableNames =
        parseQuery(sql).listExternalTables().stream()
            .map(NamedTable::getName)
            .collect(Collectors.toSet());
    Map<String, List<Column>> schemas = new HashMap<>();
    InputResolver inputs = new InputResolver(environment, engine);
    inputNames.forEach(
        (source, name) -> {
          if (tableNames.contains(name)) {
            schemas.put(
                name, inputs.openInput(name, source.locations(), source.version()).getColumns());
          }
        });
    RewritePipeline.rewriteSql(engine, sql, schemas);
    return sql;
  }

  private Optional<Macro> findMacro(QualifiedName name) {
    if (!macros.containsKey(name)) {
      boolean mayBeMacro =
          name.parts().stream().allMatch(Warehouse::isValidPart)
              && !FunctionCatalog.isBuiltIn(engine, name.getName());
      macros.put(
          name,
          mayBeMacro
              ? pinDefinition(ObjectKind.MACRO, name).map(sql -> parseMacro(name, sql))
              : Optional.empty());
    }
    return requireNonNull(macros.get(name));
  }

  /** Returns the macro with the definition {@code sql}, in which other macros are expanded. */
  public Macro parseMacro(QualifiedName name, String sql) {
    return expandDefinition(
        ObjectKind.MACRO,
        name,
        () -> DeepQueries.runTask(sql, () -> Macro.parse(engine, sql, this::findMacro)));
  }

  private <T> T expandDefinition(ObjectKind kind, QualifiedName name, Supplier<T> expansion) {
    Location location = warehouse.locateDefinition(kind, name);
    if (!expandingDefinitions.add(location)) {
      throw StagewriteException.ofInvalidInput(
          "%s %s refers to itself", Warehouse.formatKind(kind), name);
    }
    try {
      return expansion.get();
    } catch (StagewriteException e) {
      throw new StagewriteException(
          e.getCode(), Warehouse.formatKind(kind) + " " + name + ": " + e.getMessage(), e);
    } finally {
      expandingDefinitions.remove(location);
    }
  }
}
