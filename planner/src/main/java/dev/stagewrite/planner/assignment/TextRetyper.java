package dev.stagewrite.planner.assignment;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.TextSource;
import dev.stagewrite.sql.analysis.AnalysisContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Keeps an inferred type from changing text. A column or field of a CSV or JSON input that a
 * statement assigns to text, or compares with text, is read as its file has it.
 */
public final class TextRetyper {
  private final Map<String, InputSource> sources;

  /** The types that replace inferred ones, by {@link Origin#path}. */
  private final Map<List<String>, SqlType> newTypes = new HashMap<>();

  /** The values whose inferred type the statement needs. */
  private final Set<List<String>> typedPaths = new HashSet<>();

  private TextRetyper(Map<String, InputSource> sources) {
    this.sources = sources;
  }

  /** A query, and by result column the type of the table's column that gets it, if any does. */
  private record Probe(AnalysisContext query, List<Optional<SqlType>> targets) {}

  /**
   * Replaces the text inputs among {@code sources} for the query {@code sql}.
   *
   * @param tableColumns the columns that get its result by name, and keep their types
   */
  public static void retypeForQuery(
      Engine engine, String sql, List<Column> tableColumns, Map<String, InputSource> sources) {
    retypeInputs(
        engine,
        sources,
        context -> {
          AnalysisContext query = Assignments.bindQuery(context.withSql(sql));
          List<Column> results = tableColumns.isEmpty() ? List.of() : query.getColumns();
          return new Probe(
              query,
              results.stream()
                  .map(result -> findColumn(tableColumns, result.name()).map(Column::type))
                  .toList());
        });
  }

  /** Replaces the text inputs among {@code sources} for the assignments of a statement. */
  public static void retypeForStatement(
      Engine engine,
      Function<AnalysisContext, Assignments> binder,
      Map<String, InputSource> sources) {
    retypeInputs(
        engine,
        sources,
        context -> {
          Assignments assignments = binder.apply(context);
          return new Probe(
              Assignments.bindQuery(context.withSql(assignments.formatQuery())),
              assignments.values().stream()
                  .map(assignment -> Optional.of(assignment.column().type()))
                  .toList());
        });
  }

  /** Returns the columns of each of {@code sources}. */
  public static Map<String, List<Column>> listSchemas(Map<String, InputSource> sources) {
    Map<String, List<Column>> schemas = new TreeMap<>();
    sources.forEach((name, source) -> schemas.put(name, source.getColumns()));
    return schemas;
  }

  /** A column that became text can be compared with another, so this repeats. */
  private static void retypeInputs(
      Engine engine, Map<String, InputSource> sources, Function<AnalysisContext, Probe> binder) {
    boolean isChanged = sources.values().stream().anyMatch(TextSource.class::isInstance);
    while (isChanged) {
      TextRetyper retyper = new TextRetyper(sources);
      try {
        isChanged =
            AnalysisContext.useEmptyTables(
                engine,
                "",
                listSchemas(sources),
                context -> retyper.findNewTypes(binder.apply(context)));
      } catch (StagewriteException e) {
        if (e.getCode() != ErrorCode.INVALID_INPUT) {
          throw e;
        }
        // Planning refuses the statement, in the user's own terms.
        return;
      }
      retyper.replaceSources();
    }
  }

  /** Returns whether there is one. */
  private boolean findNewTypes(Probe probe) {
    OriginTracer tracer = new OriginTracer(probe.query());
    tracer.getOperandOrigins().stream()
        .filter(Origin::isStored)
        .forEach(origin -> typedPaths.add(origin.path()));
    for (int index = 0; index < probe.targets().size(); index++) {
      for (Origin origin : tracer.getResultOrigins(index)) {
        Optional<SqlType> target = probe.targets().get(index);
        for (String name : origin.position()) {
          target = target.flatMap(type -> ValueConversion.findChildType(type, name));
        }
        target.ifPresent(
            type ->
                findInferredType(origin)
                    .ifPresent(inferred -> addAssignment(origin.path(), inferred, type)));
      }
    }
    Set<List<String>> assignedPaths = Set.copyOf(newTypes.keySet());
    for (Set<Origin> origins : tracer.getComparedOrigins()) {
      for (Origin origin : origins) {
        findInferredType(origin)
            .ifPresent(inferred -> addComparison(origin, inferred, origins, assignedPaths));
      }
    }
    tracer.getDocumentOrigins().forEach(origin -> addDocument(origin, tracer));
    return !newTypes.isEmpty();
  }

  /** An object that is only used as JSON needs no inferred fields, which would respell values. */
  private void addDocument(Origin origin, OriginTracer tracer) {
    if (origin.position().isEmpty()
        && findInferredType(origin).isPresent()
        && tracer
            .streamUsedOrigins()
            .noneMatch(used -> used.isStored() && overlapsPath(used.path(), origin.path()))) {
      newTypes.put(origin.path(), JsonColumns.JSON);
    }
  }

  private static boolean overlapsPath(List<String> first, List<String> second) {
    return Origin.startsWith(first, second) || Origin.startsWith(second, first);
  }

  private void addAssignment(List<String> path, SqlType inferred, SqlType target) {
    if (inferred.equals(SqlType.NULL) || inferred.getKind() == Kind.VARCHAR) {
      return;
    }
    if (inferred.getKind() == Kind.JSON) {
      // An object without keys, or with very many, has no inferred fields.
      if (!target.getChildren().isEmpty() && TextSource.canReadJsonAs(target)) {
        newTypes.put(path, target);
      }
    } else if (target.getKind() == Kind.VARCHAR) {
      newTypes.put(path, SqlType.VARCHAR);
    } else if (target.getKind() == Kind.JSON) {
      boolean isJson = ((TextSource) requireNonNull(sources.get(path.get(0)))).isJson();
      newTypes.put(path, isJson ? target : SqlType.VARCHAR);
    } else if (inferred.getChildren().isEmpty()) {
      typedPaths.add(path);
    } else {
      for (SqlType.Field child : inferred.getChildren()) {
        ValueConversion.findChildType(target, child.name())
            .ifPresent(
                type -> addAssignment(getChildPath(path, inferred, child), child.type(), type));
      }
    }
  }

  private void addComparison(
      Origin origin, SqlType inferred, Set<Origin> origins, Set<List<String>> assignedPaths) {
    if (inferred.equals(SqlType.NULL) || inferred.getKind() == Kind.JSON || origin.isText()) {
      return;
    }
    boolean isNumber =
        inferred.isInteger() || inferred.isFloatingPoint() || inferred.getKind() == Kind.DECIMAL;
    for (Origin other : origins) {
      if (!other.position().equals(origin.position())) {
        continue;
      }
      if (other.isText() && other.kind() != Origin.Kind.LITERAL) {
        newTypes.put(origin.path(), SqlType.VARCHAR);
        // Equal dates often differ as text, so only the user can choose the comparison.
        if (!isNumber && !assignedPaths.contains(origin.path())) {
          typedPaths.add(origin.path());
        }
      } else if (other.isText() ? !inferred.isInteger() : findInferredType(other).isEmpty()) {
        typedPaths.add(origin.path());
      }
    }
  }

  private Optional<SqlType> findInferredType(Origin origin) {
    List<String> path = origin.path();
    if (!origin.isStored() || !(sources.get(path.get(0)) instanceof TextSource source)) {
      return Optional.empty();
    }
    Optional<SqlType> type =
        findColumn(source.listInferredColumns(), path.get(1)).map(Column::type);
    for (String name : path.subList(2, path.size())) {
      type = type.flatMap(parent -> ValueConversion.findChildType(parent, name));
    }
    return type;
  }

  private static Optional<Column> findColumn(List<Column> columns, String name) {
    return columns.stream().filter(column -> SqlTypes.isSameName(column.name(), name)).findFirst();
  }

  private static List<String> getChildPath(List<String> path, SqlType parent, SqlType.Field child) {
    return Origin.appendName(path, parent.getKind() == Kind.STRUCT ? child.name() : Origin.ELEMENT);
  }

  private void replaceSources() {
    for (String name :
        newTypes.keySet().stream().map(path -> path.get(0)).collect(Collectors.toSet())) {
      TextSource source = (TextSource) requireNonNull(sources.get(name));
      Map<String, SqlType> typesByName = new HashMap<>();
      for (Column column : source.listInferredColumns()) {
        List<String> path = Origin.appendName(List.of(name), column.name());
        SqlType type = replaceTypes(path, column.type());
        if (!type.equals(column.type())) {
          if (hasConflict(path)) {
            throw source.createTypeConflict(column, type);
          }
          typesByName.put(column.name(), type);
        }
      }
      sources.put(name, source.withStoredTypes(typesByName));
    }
  }

  private boolean hasConflict(List<String> columnPath) {
    return newTypes.keySet().stream()
        .filter(path -> Origin.startsWith(path, columnPath))
        .anyMatch(path -> typedPaths.stream().anyMatch(typed -> overlapsPath(path, typed)));
  }

  private SqlType replaceTypes(List<String> path, SqlType type) {
    SqlType replacement = newTypes.get(path);
    return replacement != null
        ? replacement
        : type.withChildren(
            type.getChildren().stream()
                .map(
                    child ->
                        new SqlType.Field(
                            child.name(),
                            replaceTypes(getChildPath(path, type, child), child.type())))
                .toList());
  }
}
