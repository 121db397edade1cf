package dev.stagewrite.query.statement;

import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.JobProperties;
import dev.stagewrite.core.table.StoredChecks;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.planner.source.InputLocator;
import dev.stagewrite.planner.statement.Warehouse;
import dev.stagewrite.query.inspect.QueryResult;
import dev.stagewrite.sql.statement.QualifiedName;
import dev.stagewrite.sql.statement.Statement.ObjectKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Answers SHOW and DESCRIBE from listings and metadata. */
record WarehouseReader(Warehouse warehouse) {

  private static final QualifiedName ROOT_NAME =
      new QualifiedName(List.of(Warehouse.DEFAULT_NAMESPACE));

  QueryResult listNamespaces() {
    return createResult(
        List.of("name"),
        findNamespaces().stream()
            .filter(
                name ->
                    Stream.of(ObjectKind.values())
                        .anyMatch(kind -> !listNames(kind, name).isEmpty()))
            .map(name -> List.of(name.toString())));
  }

  /** The tables include the views, as in DuckDB. A null {@code namespace} means all. */
  QueryResult listObjects(ObjectKind kind, @Nullable QualifiedName namespace) {
    List<ObjectKind> kinds =
        kind == ObjectKind.TABLE ? List.of(kind, ObjectKind.VIEW) : List.of(kind);
    List<List<String>> rows = new ArrayList<>();
    for (QualifiedName parent : namespace == null ? findNamespaces() : List.of(namespace)) {
      for (ObjectKind listedKind : kinds) {
        listNames(listedKind, parent)
            .forEach(name -> rows.add(List.of(parent.toString(), name, listedKind.name())));
      }
    }
    rows.sort(
        Comparator.<List<String>, String>comparing(row -> row.get(0))
            .thenComparing(row -> row.get(1)));
    return createResult(List.of("namespace", "name", "type"), rows.stream());
  }

  private List<QualifiedName> findNamespaces() {
    return Stream.concat(
            Stream.of(Warehouse.DEFAULT_NAMESPACE),
            selectNames(
                listChildren(warehouse.locateNamespace(ROOT_NAME), ListPage::prefixes),
                prefix -> !getUnlimitedWarehouse().hasTable(prefix))
                .stream())
        .distinct()
        .sorted()
        .map(name -> new QualifiedName(List.of(name)))
        .toList();
  }

  private List<String> listNames(ObjectKind kind, QualifiedName namespace) {
    Location catalogNamespace = Warehouse.findCatalogNamespace(namespace).orElse(null);
    if (catalogNamespace != null) {
      UserRights rights = warehouse.environment().getRights();
      return kind != ObjectKind.TABLE || (rights != null && !rights.canSee(catalogNamespace))
          ? List.of()
          : warehouse
              .environment()
              .catalogs()
              .getClient(catalogNamespace)
              .listTables(catalogNamespace)
              .stream()
              .filter(this::isReadable)
              .map(Location::getName)
              .toList();
    }
    Location prefix = warehouse.locateNamespace(namespace);
    return kind == ObjectKind.TABLE
        ? selectNames(
            listChildren(prefix, ListPage::prefixes),
            table -> isReadable(table) && warehouse.hasTable(table))
        : selectNames(
            listChildren(
                Warehouse.locateDefinitions(kind, prefix),
                page -> page.objects().stream().map(ObjectInfo::location).toList()),
            location -> warehouse.findDefinition(location).isPresent());
  }

  private List<Location> listChildren(
      Location prefix, Function<ListPage, List<Location>> selector) {
    Set<Location> children = new TreeSet<>();
    getUnlimitedWarehouse()
        .environment()
        .store()
        .forEachPage(
            prefix, ObjectStore.Depth.CHILDREN, page -> children.addAll(selector.apply(page)));
    UserRights rights = warehouse.environment().getRights();
    return children.stream()
        .filter(
            child ->
                Warehouse.isValidPart(child.getName()) && (rights == null || rights.canSee(child)))
        .toList();
  }

  /**
   * A user may not list the prefixes above their own, so the caller filters what it finds there.
   */
  private Warehouse getUnlimitedWarehouse() {
    return new Warehouse(warehouse.environment().withRights(null));
  }

  private boolean isReadable(Location location) {
    UserRights rights = warehouse.environment().getRights();
    return rights == null || rights.canRead(location);
  }

  private List<String> selectNames(List<Location> locations, Predicate<Location> filter) {
    List<Boolean> matches = warehouse.environment().parallelism().map(locations, filter::test);
    return IntStream.range(0, locations.size())
        .filter(matches::get)
        .mapToObj(index -> locations.get(index).getName())
        .toList();
  }

  /** Has the columns of DuckDB's DESCRIBE, and a column's comment as {@code extra}. */
  QueryResult describeTable(QualifiedName name) {
    Schema schema = loadMetadata(name).schema();
    return createResult(
        List.of("column_name", "column_type", "null", "key", "default", "extra"),
        IcebergTypes.toColumns(schema).stream()
            .map(
                column -> {
                  Types.NestedField field = schema.asStruct().field(column.name());
                  return Arrays.asList(
                      column.name(),
                      column.type().toString(),
                      field.isOptional() ? "YES" : "NO",
                      schema.identifierFieldIds().contains(field.fieldId()) ? "PRI" : null,
                      IcebergTypes.formatValue(field.type(), field.writeDefault()),
                      field.doc());
                }));
  }

  QueryResult showDefinition(ObjectKind kind, QualifiedName name) {
    String prefix =
        "CREATE "
            + kind
            + " "
            + name.parts().stream().map(Sql::quoteIdentifier).collect(Collectors.joining("."));
    String definition =
        kind == ObjectKind.TABLE
            ? formatTable(loadMetadata(name))
            : (kind == ObjectKind.VIEW ? " AS " : "")
                + warehouse
                    .findDefinition(kind, name)
                    .orElseThrow(() -> warehouse.describeAbsence(kind, name));
    return createResult(List.of("sql"), Stream.of(List.of(prefix + definition)));
  }

  private TableMetadata loadMetadata(QualifiedName name) {
    Location location = warehouse.locateTable(name);
    if (!warehouse.hasTable(location)) {
      throw warehouse.describeAbsence(ObjectKind.TABLE, name);
    }
    return new InputLocator(warehouse.environment())
        .findMetadata(name.toString(), location)
        .orElseThrow(() -> warehouse.describeAbsence(ObjectKind.TABLE, name));
  }

  private static String formatTable(TableMetadata metadata) {
    Schema schema = metadata.schema();
    IntFunction<String> formatColumn = id -> Sql.quoteIdentifier(schema.findColumnName(id));
    return formatClause(
            "",
            IcebergTypes.toColumns(schema).stream()
                .map(
                    column ->
                        Sql.quoteIdentifier(column.name())
                            + " "
                            + column.type()
                            + (schema.asStruct().field(column.name()).isRequired()
                                ? " NOT NULL"
                                : "")))
        + formatClause(
            " PARTITIONED BY",
            metadata.spec().fields().stream()
                .filter(field -> !field.transform().isVoid())
                .map(
                    field ->
                        formatTransform(
                            field.transform().toString(), formatColumn.apply(field.sourceId()))))
        + formatClause(
            " SORTED BY",
            metadata.sortOrder().fields().stream()
                .map(
                    field ->
                        formatTransform(
                                field.transform().toString(), formatColumn.apply(field.sourceId()))
                            + " "
                            + field.direction()
                            + " "
                            + field.nullOrder()))
        + formatClause(
            " WITH",
            new TreeMap<>(metadata.properties())
                .entrySet().stream()
                    .filter(
                        property ->
                            !property.getKey().startsWith(TableHead.JOB_PROPERTY_PREFIX)
                                && !property.getKey().equals(JobProperties.CREATION_PROPERTY)
                                && !property.getKey().equals(TableHead.COPY_PROPERTY)
                                && !property
                                    .getKey()
                                    .startsWith(StoredChecks.SCOPE_PROPERTY_PREFIX))
                    .map(
                        property ->
                            Sql.quoteLiteral(property.getKey())
                                + " = "
                                + Sql.quoteLiteral(property.getValue())));
  }

  /** Iceberg prints a transform as {@code day} or {@code bucket[16]}. */
  private static String formatTransform(String transform, String column) {
    return transform.equals("identity")
        ? column
        : (transform.endsWith("]")
                ? transform.replace("[", "(").replace("]", ", ")
                : transform + "(")
            + column
            + ")";
  }

  private static String formatClause(String keywords, Stream<String> elements) {
    StringJoiner clause = new StringJoiner(", ", keywords + " (", ")").setEmptyValue("");
    elements.forEach(clause::add);
    return clause.toString();
  }

  private static QueryResult createResult(
      List<String> names, Stream<? extends List<? extends @Nullable String>> rows) {
    return new QueryResult(
        names.stream().map(name -> new Column(name, SqlType.VARCHAR)).toList(),
        rows.map(
                values -> {
                  Map<String, @Nullable Object> row = new LinkedHashMap<>();
                  IntStream.range(0, names.size())
                      .forEach(index -> row.put(names.get(index), values.get(index)));
                  return row;
                })
            .toList(),
        /* isTruncated= */ false);
  }
}
