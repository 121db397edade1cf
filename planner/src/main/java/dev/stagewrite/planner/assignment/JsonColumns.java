package dev.stagewrite.planner.assignment;

import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.planner.assignment.Assignments.Assignment;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;

/** Iceberg stores JSON as a string, so table properties name the fields that were declared JSON. */
public final class JsonColumns {
  static final SqlType JSON = SqlType.of(SqlType.Kind.JSON);

  private static final String PREFIX = TableProperties.JSON_COLUMN_PREFIX;

  private JsonColumns() {}

  /** Returns the columns of a table in their declared types. */
  public static List<Column> listDeclaredColumns(TableMetadata metadata) {
    return IcebergTypes.toColumns(metadata.schema()).stream()
        .map(
            column ->
                new Column(
                    column.name(),
                    restoreType(PREFIX + column.name(), column.type(), metadata.properties())))
        .toList();
  }

  private static SqlType restoreType(String key, SqlType type, Map<String, String> properties) {
    if (type.equals(SqlType.VARCHAR)) {
      return Boolean.parseBoolean(properties.get(key)) ? JSON : type;
    }
    List<SqlType.Field> children =
        type.getChildren().stream()
            .map(
                child ->
                    new SqlType.Field(
                        child.name(),
                        restoreType(key + "." + child.name(), child.type(), properties)))
            .toList();
    return children.equals(type.getChildren()) ? type : type.withChildren(children);
  }

  /** Returns the type in which a table stores values of the declared {@code type}. */
  static SqlType toStoredType(SqlType type) {
    if (!type.containsType(JSON::equals)) {
      return type;
    }
    return type.equals(JSON) ? SqlType.VARCHAR : type.mapChildren(JsonColumns::toStoredType);
  }

  /**
   * Returns {@code query} with the results converted that go to a JSON column or field, by their
   * names.
   */
  public static SelectStatement convertResult(
      Engine engine,
      SelectStatement query,
      List<Column> tableColumns,
      Map<String, InputSource> sources) {
    List<Column> targets =
        tableColumns.stream().filter(column -> column.type().containsType(JSON::equals)).toList();
    if (targets.isEmpty()) {
      return query;
    }
    String fromClause = "FROM (" + query.sql() + ")";
    Map<Assignment, String> conversions =
        AnalysisContext.useEmptyTables(
            engine,
            query.sql(),
            TextRetyper.listSchemas(sources),
            context -> {
              List<Column> results = RewritePipeline.describeQuery(context);
              List<Assignment> values = new ArrayList<>();
              for (Column target : targets) {
                results.stream()
                    .filter(result -> SqlTypes.isSameName(result.name(), target.name()))
                    .findFirst()
                    .map(result -> declareJson(result.type(), target.type()))
                    .filter(type -> type.containsType(JSON::equals))
                    .map(type -> new Column(target.name(), type))
                    .ifPresent(
                        column ->
                            values.add(new Assignment(Sql.quoteIdentifier(column.name()), column)));
              }
              return new Assignments("", values, List.of(), fromClause).convertValues(context);
            });
    return conversions.isEmpty()
        ? query
        : SelectStatement.parse(
            engine,
            conversions.entrySet().stream()
                .map(entry -> entry.getValue() + " AS " + entry.getKey().value())
                .sorted()
                .collect(Collectors.joining(", ", "SELECT * REPLACE (", ") " + fromClause)));
  }

  /** Returns {@code result} with JSON where {@code declared} has it. Its other parts stay. */
  private static SqlType declareJson(SqlType result, SqlType declared) {
    if (declared.equals(JSON)) {
      return JSON;
    }
    return result.withChildren(
        result.getChildren().stream()
            .map(
                child ->
                    new SqlType.Field(
                        child.name(),
                        declared
                            .findChildType(child.name())
                            .map(type -> declareJson(child.type(), type))
                            .orElse(child.type())))
            .toList());
  }

  /** Returns the property changes for a new column at {@code path} of the type {@code typeSql}. */
  public static Map<String, String> declareColumn(Engine engine, String path, String typeSql) {
    Map<String, String> changes = new TreeMap<>();
    if (typeSql.toUpperCase(Locale.ROOT).contains("JSON")) {
      String sql = SelectStatement.parse(engine, "SELECT CAST(NULL AS " + typeSql + ")").sql();
      addFields(PREFIX + path, engine.describeQuery(sql).get(0).type(), changes);
    }
    return changes;
  }

  private static void addFields(String key, SqlType type, Map<String, String> changes) {
    if (type.equals(JSON)) {
      changes.put(key, "true");
    }
    type.getChildren().forEach(child -> addFields(key + "." + child.name(), child.type(), changes));
  }

  /**
   * Returns the property changes by which the declarations follow their fields to {@code schema}.
   * Those of the fields that it lacks are removed.
   */
  public static Map<String, String> followFields(TableMetadata metadata, Schema schema) {
    Map<String, String> changes = new TreeMap<>();
    for (Map.Entry<String, String> property : metadata.properties().entrySet()) {
      if (property.getKey().startsWith(PREFIX)) {
        String path = property.getKey().substring(PREFIX.length());
        Types.NestedField field = metadata.schema().findField(path);
        String newPath = field == null ? null : schema.findColumnName(field.fieldId());
        if (!path.equals(newPath)) {
          changes.putIfAbsent(property.getKey(), "");
          if (newPath != null) {
            changes.put(PREFIX + newPath, property.getValue());
          }
        }
      }
    }
    return changes;
  }
}
