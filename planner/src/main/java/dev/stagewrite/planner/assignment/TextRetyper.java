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
import dev.stagewrite.planner.source.text.TextSchema.Trait;
import dev.stagewrite.sql.analysis.AnalysisContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Keeps an inferred type from changing text. A column or field of a CSV or JSON input that a
 * statement assigns to text, or compares with text, is read as its file has it. That type applies
 * to the whole statement, so a statement is refused if it would change any other use.
 */
public final class TextRetyper {
  private final Map<String, InputSource> sources;

  /** The types that replace inferred ones, by {@link Origin#path}. */
  private final Map<List<String>, SqlType> newTypes = new HashMap<>();

  /** The values whose inferred type the statement needs. */
  private final Set<List<String>> typedPaths = new HashSet<>();

  /** The structs and lists of which the statement reads a part. */
  private final Set<List<String>> containerPaths = new HashSet<>();

  /** The structs and lists that are converted to JSON. */
  private final Set<List<String>> documentPaths = new HashSet<>();

  /** The values that are used as SQL values, whose strings the type JSON would quote. */
  private final Set<List<String>> nonJsonPaths = new HashSet<>();

  /** The values that are compared with text, for which not even canonical text is enough. */
  private final Set<List<String>> textKeyPaths = new HashSet<>();

  /** The values that are results, and are not assigned to a column of a table. */
  private final Set<List<String>> resultPaths = new HashSet<>();

  /** The values that are assigned to text, and keep an inferred type that prints their sample. */
  private final Set<List<String>> canonicalPaths = new HashSet<>();

  /** The CSV text that is assigned to numbers, and has no other use. */
  private final Set<List<String>> parsedPaths = new HashSet<>();

  /** The numbers that the probe has as text, because DuckDB does not combine them with text. */
  private final Set<List<String>> mismatchedPaths = new HashSet<>();

  private final List<StagewriteException> refusals = new ArrayList<>();
  private final boolean checksTextCasts;

  private TextRetyper(Map<String, InputSource> sources, boolean checksTextCasts) {
    this.sources = sources;
    this.checksTextCasts = checksTextCasts;
  }

  /** A query, and by result column the type of the table's column that gets it, if any does. */
  private record Probe(AnalysisContext query, List<Optional<SqlType>> targets) {}

  /**
   * Replaces the text inputs among {@code sources} for the query {@code sql}.
   *
   * @param tableColumns the columns that get its result by name, and keep their types
   * @param checksTextCasts false if casts of {@code sql} to text may be generated, or if it is the
   *     check of a job whose query has other uses of the inputs
   */
  public static void retypeForQuery(
      Engine engine,
      String sql,
      List<Column> tableColumns,
      Map<String, InputSource> sources,
      boolean checksTextCasts) {
    retypeInputs(
        engine,
        sources,
        checksTextCasts,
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
        /* checksTextCasts= */ true,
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
      Engine engine,
      Map<String, InputSource> sources,
      boolean checksTextCasts,
      Function<AnalysisContext, Probe> binder) {
    boolean isChanged =
        sources.values().stream()
            .anyMatch(
                source -> source instanceof TextSource || !source.getPaddedValues().isEmpty());
    while (isChanged) {
      TextRetyper retyper = new TextRetyper(sources, checksTextCasts);
      try {
        isChanged = retyper.analyzeStatement(engine, binder);
        List<List<String>> unboundPaths = retyper.listUnboundPaths(engine, binder);
        if (!unboundPaths.isEmpty()) {
          retyper = new TextRetyper(sources, checksTextCasts);
          retyper.typedPaths.addAll(unboundPaths);
          isChanged = retyper.analyzeStatement(engine, binder);
        }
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

  /** Returns whether a value gets a new type. */
  private boolean analyzeStatement(Engine engine, Function<AnalysisContext, Probe> binder) {
    try {
      return analyzeProbe(engine, binder, this::replaceTypes);
    } catch (StagewriteException e) {
      if (!TextSource.isTextMismatch(e)) {
        throw e;
      }
      // An untyped NULL binds beside text, so this probe shows which numbers lie there.
      TextRetyper untyped = new TextRetyper(sources, checksTextCasts);
      untyped.analyzeProbe(engine, binder, (path, type) -> eraseNumberTypes(type));
      mismatchedPaths.addAll(untyped.textKeyPaths);
      textKeyPaths.addAll(mismatchedPaths);
      mismatchedPaths.forEach(path -> newTypes.put(path, SqlType.VARCHAR));
      return analyzeProbe(engine, binder, this::replaceTypes);
    }
  }

  /**
   * Returns the values with whose new types the statement does not bind, as in a list beside a
   * constant number. It returns all new types if no single one is the cause.
   */
  private List<List<String>> listUnboundPaths(
      Engine engine, Function<AnalysisContext, Probe> binder) {
    if (newTypes.isEmpty() || canBind(engine, binder, newTypes)) {
      return List.of();
    }
    List<List<String>> paths =
        newTypes.keySet().stream()
            .filter(
                path -> {
                  Map<List<String>, SqlType> otherTypes = new HashMap<>(newTypes);
                  otherTypes.remove(path);
                  return canBind(engine, binder, otherTypes);
                })
            .toList();
    return paths.isEmpty() ? List.copyOf(newTypes.keySet()) : paths;
  }

  /** A number beside text counts as bound, because the next pass reads it as text. */
  private boolean canBind(
      Engine engine, Function<AnalysisContext, Probe> binder, Map<List<String>, SqlType> types) {
    try {
      AnalysisContext.useEmptyTables(
              engine,
              "",
              mapSchemas((path, type) -> replaceTypes(types, path, type)),
              context -> binder.apply(context).query().getPlan())
          .requireValid();
      return true;
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      return TextSource.isTextMismatch(e);
    }
  }

  /** Binds the statement with the types that {@code typeMapper} gives the inferred columns. */
  private boolean analyzeProbe(
      Engine engine,
      Function<AnalysisContext, Probe> binder,
      BiFunction<List<String>, SqlType, SqlType> typeMapper) {
    return AnalysisContext.useEmptyTables(
        engine, "", mapSchemas(typeMapper), context -> findNewTypes(binder.apply(context)));
  }

  private Map<String, List<Column>> mapSchemas(
      BiFunction<List<String>, SqlType, SqlType> typeMapper) {
    Map<String, List<Column>> schemas = listSchemas(sources);
    sources.forEach(
        (name, source) -> {
          if (source instanceof TextSource text) {
            Set<Column> inferred = Set.copyOf(text.listInferredColumns());
            schemas.put(
                name,
                text.getColumns().stream()
                    .map(
                        column ->
                            inferred.contains(column)
                                ? new Column(
                                    column.name(),
                                    typeMapper.apply(
                                        Origin.appendName(List.of(name), column.name()),
                                        column.type()))
                                : column)
                    .toList());
          }
        });
    return schemas;
  }

  private static SqlType eraseNumberTypes(SqlType type) {
    return isNumber(type) ? SqlType.NULL : type.mapChildren(TextRetyper::eraseNumberTypes);
  }

  /** Returns whether the value is text before this pass replaces any type. */
  private boolean isText(Origin origin) {
    return origin.isText() && !mismatchedPaths.contains(origin.path());
  }

  /** Returns whether there is one. */
  private boolean findNewTypes(Probe probe) {
    OriginTracer tracer = new OriginTracer(probe.query());
    tracer.getSubscriptedOrigins().forEach(this::checkSubscript);
    addPaths(tracer.getOperandOrigins(), typedPaths);
    addPaths(tracer.getContainerOrigins(), containerPaths);
    addPaths(tracer.getTextOperandOrigins(), nonJsonPaths);
    // The type of a part of a document decides whether it is a JSON string.
    for (Origin origin : tracer.getDocumentOrigins()) {
      addPaths(Set.of(origin), origin.position().isEmpty() ? documentPaths : typedPaths);
    }
    Set<List<String>> unparsedPaths = new HashSet<>(nonJsonPaths);
    addPaths(tracer.getNullTestedOrigins(), unparsedPaths);
    Set<Origin> keyOrigins = new HashSet<>();
    for (int index = 0; index < tracer.getResultCount(); index++) {
      for (Origin origin : tracer.getResultOrigins(index)) {
        Optional<SqlType> target =
            index < probe.targets().size() ? probe.targets().get(index) : Optional.empty();
        for (String name : origin.position()) {
          if (target.equals(Optional.of(JsonColumns.JSON))) {
            addPaths(Set.of(origin), typedPaths);
          }
          target = target.flatMap(type -> ValueConversion.findChildType(type, name));
        }
        addPaths(
            Set.of(origin),
            origin.isText() && target.filter(TextRetyper::isNumber).isPresent()
                ? parsedPaths
                : unparsedPaths);
        if (target.filter(TextRetyper::isNumber).isEmpty()) {
          keyOrigins.add(origin);
        }
        if (target.isEmpty()) {
          addPaths(Set.of(origin), resultPaths);
        } else if (origin.isStored()) {
          SqlType type = target.get();
          if (origin.kind() == Origin.Kind.STORED) {
            checkDirectoryAssignment(origin.path(), type);
          }
          findInferredType(origin.path())
              .ifPresent(inferred -> addAssignment(origin.path(), inferred, type));
        }
      }
    }
    nonJsonPaths.addAll(resultPaths);
    Set<List<String>> assignedPaths = Set.copyOf(newTypes.keySet());
    for (Set<Origin> origins : tracer.getComparedOrigins()) {
      for (Origin origin : origins) {
        findInferredType(origin)
            .ifPresent(inferred -> addComparison(origin, inferred, origins, assignedPaths));
      }
    }
    Set<List<String>> joinedPaths = new HashSet<>();
    for (Set<Origin> origins : tracer.getEquatedOrigins()) {
      addPaths(origins, nonJsonPaths);
      keyOrigins.addAll(origins);
      origins.stream()
          .collect(Collectors.groupingBy(Origin::position, Collectors.toSet()))
          .values()
          .forEach(operands -> addEquality(operands, joinedPaths));
    }
    // Text that is compared is a key. Text that is only written may be the label of an amount.
    keyOrigins.stream()
        .filter(origin -> origin.kind() == Origin.Kind.FORMATTED)
        .map(Origin::path)
        .filter(path -> isCode(path) && !overlapsAny(path, nonJsonPaths))
        .forEach(canonicalPaths::add);
    tracer.getEquatedOrigins().stream()
        .flatMap(Set::stream)
        .filter(origin -> origin.kind() == Origin.Kind.CONCATENATED)
        .map(Origin::path)
        .filter(path -> !newTypes.containsKey(path))
        .filter(this::isCode)
        .forEach(canonicalPaths::add);
    addPaths(tracer.getFormattedOrigins(), typedPaths);
    // The inferred type gives the same text, and keeps the meaning of the other uses.
    newTypes.forEach(
        (path, type) -> {
          if (hasTrait(path, Trait.CANONICAL_TEXT)
              && !textKeyPaths.contains(path)
              && (hasConflict(path, type) || joinedPaths.contains(path))) {
            canonicalPaths.add(path);
          }
        });
    newTypes.keySet().removeAll(canonicalPaths);
    // A branch of a UNION or CASE must keep the type of the other branches.
    Set<List<String>> comparedPaths = new HashSet<>();
    tracer.getComparedOrigins().forEach(origins -> addPaths(origins, comparedPaths));
    List.of(unparsedPaths, typedPaths, comparedPaths).forEach(parsedPaths::removeAll);
    tracer.getDocumentOrigins().stream()
        .filter(origin -> !overlapsAny(origin.path(), comparedPaths))
        .forEach(this::addDocument);
    return !newTypes.isEmpty();
  }

  /**
   * Returns whether the value at {@code path}, which is cast to text, is an inferred number that
   * the statement neither computes with nor assigns to a number. Its text must then not depend on
   * the other values of its column.
   */
  private boolean isCode(List<String> path) {
    return checksTextCasts
        && !overlapsAny(path, typedPaths)
        && findInferredType(path)
            .filter(
                type -> type.isInteger() ? hasTrait(path, Trait.CANONICAL_TEXT) : isNumber(type))
            .isPresent();
  }

  private void checkDirectoryAssignment(List<String> path, SqlType target) {
    InputSource source = sources.get(path.get(0));
    String value = source == null ? null : source.getPaddedValues().get(path.get(1));
    if (value != null && target.getKind() == Kind.VARCHAR) {
      refusals.add(
          StagewriteException.ofInvalidInput(
              "Column '%1$s' of input '%2$s' is ambiguous: the statement assigns it to text, but the directory %1$s=%3$s lies beside a value of one digit, so the column is BIGINT, and would lose that zero. Pad all of its directory names, or write lpad(%1$s::VARCHAR, 2, '0') for '%3$s', or %1$s::VARCHAR for '%4$s'",
              path.get(1), path.get(0), value, value.substring(1)));
    }
  }

  private static void addPaths(Set<Origin> origins, Set<List<String>> paths) {
    origins.stream().filter(Origin::isStored).forEach(origin -> paths.add(origin.path()));
  }

  private boolean hasTrait(List<String> path, Trait trait) {
    return sources.get(path.get(0)) instanceof TextSource source
        && source.hasTrait(path.subList(1, path.size()), trait);
  }

  private StagewriteException createAmbiguity(List<String> path, String reason) {
    TextSource source = (TextSource) requireNonNull(sources.get(path.get(0)));
    return source.createAmbiguity(
        findColumn(source.getColumns(), path.get(1)).orElseThrow().name(), reason);
  }

  /** A field of a struct is a SQL value, but one of JSON is JSON, whose strings have quotes. */
  private void checkSubscript(Origin origin) {
    if (origin.isStored() && hasTrait(origin.path(), Trait.TOO_MANY_FIELDS)) {
      refusals.add(
          createAmbiguity(
              origin.path(),
              "it has too many nested keys for a struct, and a dot or a subscript on JSON keeps the quotes of a string, unlike ->>"));
    }
  }

  /** Equal numbers or dates of two inputs can differ as text. */
  private void addEquality(Set<Origin> origins, Set<List<String>> joinedPaths) {
    Set<List<String>> paths =
        origins.stream()
            .filter(origin -> !isText(origin) && findInferredType(origin).isPresent())
            .map(Origin::path)
            .collect(Collectors.toSet());
    if (paths.size() > 1) {
      joinedPaths.addAll(paths);
      if (!paths.stream().allMatch(path -> hasTrait(path, Trait.CANONICAL_TEXT))
          || paths.stream().map(this::findInferredType).distinct().count() > 1) {
        typedPaths.addAll(paths);
      }
    }
  }

  /** An object that is only used as JSON needs no inferred fields, which would respell values. */
  private void addDocument(Origin origin) {
    List<String> path = origin.path();
    if (origin.position().isEmpty()
        && findInferredType(origin).isPresent()
        && !newTypes.containsKey(path)
        && !hasConflict(path, JsonColumns.JSON)) {
      newTypes.put(path, JsonColumns.JSON);
    }
  }

  private void setNewType(List<String> path, SqlType type) {
    SqlType previous = newTypes.put(path, type);
    if (previous != null && !previous.equals(type)) {
      typedPaths.add(path);
    }
  }

  private static boolean isNumber(SqlType type) {
    return type.isInteger() || type.isFloatingPoint() || type.getKind() == Kind.DECIMAL;
  }

  private static boolean overlapsAny(List<String> path, Set<List<String>> others) {
    return others.stream()
        .anyMatch(other -> Origin.startsWith(path, other) || Origin.startsWith(other, path));
  }

  private void addAssignment(List<String> path, SqlType inferred, SqlType target) {
    boolean isJson = ((TextSource) requireNonNull(sources.get(path.get(0)))).isJson();
    if (target.getKind() != Kind.JSON && inferred.getChildren().isEmpty()) {
      nonJsonPaths.add(path);
    }
    if (inferred.equals(SqlType.NULL)
        || (inferred.getKind() == Kind.VARCHAR && !(isJson && target.getKind() == Kind.JSON))) {
      return;
    }
    if (inferred.getKind() == Kind.VARCHAR && hasTrait(path, Trait.SERIALIZED_JSON)) {
      refusals.add(
          createAmbiguity(
              path,
              "its strings look like serialized JSON, which a JSON column gets parsed from the type VARCHAR, and as strings from the type JSON"));
    }
    if (inferred.getKind() == Kind.JSON) {
      // An object without keys, or with very many, has no inferred fields.
      if (!target.getChildren().isEmpty() && TextSource.canReadJsonAs(target)) {
        setNewType(path, target);
      }
    } else if (target.getKind() == Kind.VARCHAR) {
      setNewType(path, SqlType.VARCHAR);
    } else if (target.getKind() == Kind.JSON) {
      setNewType(path, isJson ? target : SqlType.VARCHAR);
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
    if (inferred.equals(SqlType.NULL) || inferred.getKind() == Kind.JSON || isText(origin)) {
      return;
    }
    for (Origin other : origins) {
      if (!other.position().equals(origin.position())) {
        continue;
      }
      if (isText(other) && other.kind() != Origin.Kind.LITERAL) {
        setNewType(origin.path(), SqlType.VARCHAR);
        textKeyPaths.add(origin.path());
        // Equal dates often differ as text, so only the user can choose the comparison.
        if (!isNumber(inferred) && !assignedPaths.contains(origin.path())) {
          typedPaths.add(origin.path());
        }
      } else if (isText(other) ? !inferred.isInteger() : findInferredType(other).isEmpty()) {
        typedPaths.add(origin.path());
      }
    }
  }

  private Optional<SqlType> findInferredType(Origin origin) {
    return origin.isStored() ? findInferredType(origin.path()) : Optional.empty();
  }

  private Optional<SqlType> findInferredType(List<String> path) {
    if (!(sources.get(path.get(0)) instanceof TextSource source)) {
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
    if (!refusals.isEmpty()) {
      throw refusals.get(0);
    }
    for (String name :
        newTypes.keySet().stream().map(path -> path.get(0)).collect(Collectors.toSet())) {
      TextSource source = (TextSource) requireNonNull(sources.get(name));
      Map<String, SqlType> typesByName = new HashMap<>();
      for (Column column : source.listInferredColumns()) {
        List<String> path = Origin.appendName(List.of(name), column.name());
        SqlType type = replaceTypes(path, column.type());
        if (!type.equals(column.type())) {
          if (newTypes.entrySet().stream()
              .anyMatch(
                  entry ->
                      Origin.startsWith(entry.getKey(), path)
                          && hasConflict(entry.getKey(), entry.getValue()))) {
            throw source.createTypeConflict(column, type);
          }
          typesByName.put(column.name(), type);
        }
      }
      sources.put(name, source.withStoredTypes(typesByName));
    }
    for (List<String> path : parsedPaths) {
      if (sources.get(path.get(0)) instanceof TextSource source && !source.isJson()) {
        findColumn(source.listInferredColumns(), path.get(1))
            .ifPresent(column -> sources.put(path.get(0), source.withParsedColumn(column.name())));
      }
    }
    for (List<String> path : canonicalPaths) {
      TextSource source = (TextSource) requireNonNull(sources.get(path.get(0)));
      sources.put(path.get(0), source.withCanonicalPath(path.subList(1, path.size())));
    }
  }

  /** Returns whether {@code newType} at {@code path} would change another use of the value. */
  private boolean hasConflict(List<String> path, SqlType newType) {
    return overlapsAny(path, typedPaths)
        || (!documentPaths.contains(path)
            && !newType.equals(JsonColumns.JSON)
            && overlapsAny(path, documentPaths))
        || containerPaths.stream().anyMatch(container -> Origin.startsWith(container, path))
        || (newType.equals(JsonColumns.JSON) && overlapsAny(path, nonJsonPaths));
  }

  private SqlType replaceTypes(List<String> path, SqlType type) {
    return replaceTypes(newTypes, path, type);
  }

  private static SqlType replaceTypes(
      Map<List<String>, SqlType> types, List<String> path, SqlType type) {
    SqlType replacement = types.get(path);
    return replacement != null
        ? replacement
        : type.withChildren(
            type.getChildren().stream()
                .map(
                    child ->
                        new SqlType.Field(
                            child.name(),
                            replaceTypes(types, getChildPath(path, type, child), child.type())))
                .toList());
  }
}
