package dev.stagewrite.sql.guard;

import static dev.stagewrite.engine.JsonNumberFunction.MARK_LONG;
import static dev.stagewrite.engine.JsonNumberFunction.MARK_RESPELLED;
import static dev.stagewrite.engine.JsonNumberFunction.REFUSE_ROUNDED;
import static dev.stagewrite.engine.JsonNumberFunction.START_MARKER;
import static dev.stagewrite.sql.guard.JsonMarkers.formatMarkedDocument;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.stagewrite.engine.JsonNumberFunction;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.rewrite.Let;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.TableFunction;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The JSON functions other than lookups also print each number from a DOUBLE. This marks the
 * numbers of their operands, and restores those of their results.
 */
public final class JsonFunctionGuard {
  /** These take values of any type, and parse those of the type JSON. */
  private static final String CONSTRUCTORS = "json_(array|object|quote)|((array|row)_)?to_json";

  /** These compare or normalize numbers, so only those that a DOUBLE can round are marked. */
  private static final String NORMALIZERS = "json_(normalize|merge_patch_diff)";

  /** The second operand of these is a path. */
  private static final String PATH_EDITORS = "json_(set|insert|replace|remove)";

  static final String EDITORS =
      "json|json_(pretty|merge_patch|deep_merge|strip_nulls)|" + NORMALIZERS + "|" + PATH_EDITORS;

  private static final String TRANSFORMS = "(json_transform|from_json)(_strict)?";

  /** Matches a document with a number that DuckDB may print in another way. */
  private static final Pattern RESPELLED_LITERAL_PATTERN =
      Pattern.compile("(^|[:,\\[\\s])-?(\\d+\\.\\d*0([^\\d]|$)|[\\d.]{16}|[\\d.]+[eE]|0\\.0000)");

  /** The parameter of the Let that marks an operand. */
  private static final String OPERAND = Let.formatName(0) + "_json";

  private final QueryEditor editor;

  private JsonFunctionGuard(AnalysisContext context) {
    editor = new QueryEditor(context);
  }

  public static AnalysisContext rewriteQuery(AnalysisContext original) {
    AnalysisContext context = rewriteLambdaCasts(convertAggregatedValues(original));
    JsonFunctionGuard guard = new JsonFunctionGuard(context);
    IdentityHashMap<SqlExpression, BoundExpression> forms =
        context
            .getBoundForms()
            .matchExpressions(
                bound ->
                    embedsJson(bound)
                        || transformsToText(bound)
                        || (isExplicitCast(bound) && printsNumbers(bound)));
    IdentityHashMap<SqlExpression, @Nullable BoundExpression> targets =
        new IdentityHashMap<>(forms);
    boolean embedsJson = context.getPlan().hasExpression(JsonFunctionGuard::embedsJson);
    for (Call call : context.findNodes(Call.class)) {
      if (call.getName().matches(EDITORS) || (embedsJson && isJsonAggregate(call))) {
        targets.put(call, null);
      } else if (call.getName().matches(TRANSFORMS) && !targets.containsKey(call)) {
        findTransformForm(context, call).ifPresent(bound -> targets.put(call, bound));
      }
    }
    // The plan has no location for a call in a lambda.
    context.findNodes(Lambda.class).stream()
        .filter(lambda -> embedsJson && lambda.hasKeyword())
        .flatMap(lambda -> lambda.findNodes(Call.class).stream())
        .filter(call -> call.getName().matches(CONSTRUCTORS))
        .forEach(call -> targets.putIfAbsent(call, null));
    AnalysisContext result = guard.editor.rewriteEntries(targets, guard::rewriteExpression);
    JsonFunctionGuard tableGuard = new JsonFunctionGuard(result);
    return tableGuard.editor.rewriteMatches(
        FromItem.class, JsonFunctionGuard::isUnguardedTable, tableGuard::rewriteTable);
  }

  /**
   * Guards each cast in a lambda whose type is that of a cast of JSON in the plan, which does not
   * locate it.
   */
  private static AnalysisContext rewriteLambdaCasts(AnalysisContext context) {
    Set<BoundType> types =
        context.getPlan().findExpressions(JsonFunctionGuard::printsNumbers).stream()
            .map(BoundExpression::type)
            .collect(toSet());
    if (types.isEmpty()) {
      return context;
    }
    IdentityHashMap<SqlExpression, BoundType> targets = new IdentityHashMap<>();
    context.findNodes(Lambda.class).stream()
        .filter(lambda -> lambda.hasKeyword() && !Let.isGenerated(lambda))
        .flatMap(lambda -> lambda.findNodes(Cast.class).stream())
        .forEach(
            cast ->
                context
                    .withSql(
                        "SELECT %s FROM range(0)"
                            .formatted(
                                context.formatExpression(
                                    cast.withOperand(new ColumnReference("range")))))
                    .tryBind()
                    .findExpressions(bound -> bound.isCast() && types.contains(bound.type()))
                    .forEach(bound -> targets.put(cast, bound.type())));
    JsonFunctionGuard guard = new JsonFunctionGuard(context);
    return guard.editor.rewriteEntries(
        targets, (cast, type) -> guard.rewriteCast((Cast) cast, null, type));
  }

  /**
   * Returns the cast of {@code document} to {@code textMap}, whose values are text or JSON, for the
   * body of a Let, which this rule does not edit.
   */
  public static String formatMapCast(String document, SqlType textMap) {
    String entry = OPERAND + "_entry";
    return "map_from_entries(list_transform(map_entries(CAST(%s AS %s)), lambda %s: struct_pack(key := %s, value := %s)))"
        .formatted(
            formatMarkedDocument(document, MARK_RESPELLED),
            textMap,
            entry,
            formatField(entry, 0),
            formatRestored(
                formatField(entry, 1),
                textMap.getChildren().get(1).type().equals(SqlType.VARCHAR)));
  }

  /** Returns whether this rule has marked an operand of {@code call}. */
  static boolean isGuarded(Call call) {
    return call.listOperands().stream().anyMatch(JsonFunctionGuard::isMarked);
  }

  private static boolean isMarked(SqlExpression operand) {
    return Let.find(operand)
        .filter(let -> let.bindings().get(0).alias().equals(OPERAND))
        // The Let of an extraction has another Let as its body, and returns no marker.
        .filter(let -> Let.find(let.body()).isEmpty())
        .isPresent();
  }

  /** Binds a transform that the plan does not locate. Its second operand decides its type. */
  private static Optional<BoundExpression> findTransformForm(AnalysisContext context, Call call) {
    if (call.arguments().size() != 2 || !(call.getOperand(1) instanceof Literal structure)) {
      return Optional.empty();
    }
    return context
        .withSql(
            "SELECT json_transform(range::VARCHAR, %s) FROM range(0)"
                .formatted(Sql.quoteLiteral(structure.text())))
        .tryBind()
        .findExpressions(JsonFunctionGuard::transformsToText)
        .stream()
        .findFirst();
  }

  private static boolean isJsonAggregate(Call call) {
    return call.hasName("json_group_array", "json_group_object") && !call.arguments().isEmpty();
  }

  /** These macros call to_json, which needs a location of its own to have known types. */
  private static AnalysisContext convertAggregatedValues(AnalysisContext context) {
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteMatches(
        Call.class,
        call ->
            isJsonAggregate(call)
                && !isGuarded(call)
                && context.getPlan().hasExpression(JsonFunctionGuard::embedsJson),
        call -> editor.wrapOperand(call, call.getOperand(getValueIndex(call)), "to_json($1)"));
  }

  private static int getValueIndex(Call aggregate) {
    return aggregate.arguments().get(0).alias().equalsIgnoreCase("v")
        ? 0
        : aggregate.arguments().size() - 1;
  }

  private static boolean isJson(BoundType type) {
    return type.alias().equals("JSON");
  }

  private static boolean containsJson(BoundType type) {
    return type.streamTypes().anyMatch(JsonFunctionGuard::isJson);
  }

  private static boolean embedsJson(BoundExpression bound) {
    return bound.isCall(CONSTRUCTORS)
        && bound.operands().stream().anyMatch(operand -> containsJson(operand.type()));
  }

  /** An implicit cast has the location of its operand. */
  private static boolean isExplicitCast(BoundExpression bound) {
    return bound.isCast() && !bound.span().equals(bound.getOperand(0).span());
  }

  static boolean isStructToJsonCast(BoundExpression bound) {
    return bound.isCast()
        && isJson(bound.type())
        && !isJson(bound.getOperand(0).type())
        && containsJson(bound.getOperand(0).type());
  }

  private static boolean transformsToText(BoundExpression bound) {
    return bound.isCall(TRANSFORMS) && bound.type().containsType("VARCHAR");
  }

  /** Returns whether {@code bound} is a cast that takes the numbers of JSON from a DOUBLE. */
  private static boolean printsNumbers(BoundExpression bound) {
    if (!bound.isCast()) {
      return false;
    }
    BoundType source = bound.getOperand(0).type();
    return isStructToJsonCast(bound)
        || (bound.type().containsType("VARIANT") && containsJson(source))
        || (bound.type().containsType("VARCHAR") && parsesJson(source, bound.type()));
  }

  /** Returns whether the cast from {@code source} to {@code target} takes a document apart. */
  private static boolean parsesJson(BoundType source, BoundType target) {
    if (isJsonList(source) && target.hasId("LIST", "ARRAY")) {
      return parsesJson(getElementType(source), getElementType(target));
    }
    return isJson(source)
        ? target.hasId("STRUCT", "LIST", "ARRAY", "MAP")
        : source.isText() && isJsonList(target);
  }

  /** Returns the text of a JSON[], whose cast to JSON would print its numbers. */
  private static String formatListDocument(String list) {
    return "concat('[', list_aggregate(list_transform(%1$s, lambda %2$s_item: coalesce(%2$s_item::VARCHAR, 'null')), 'string_agg', ','), ']')"
        .formatted(list, OPERAND);
  }

  private static boolean isJsonList(BoundType type) {
    return type.hasId("LIST") && isJson(getElementType(type));
  }

  /** {@code bound} is null if the rewrite does not depend on types, or if they are unknown. */
  private SqlExpression rewriteExpression(SqlExpression node, @Nullable BoundExpression bound) {
    if (node instanceof Cast cast && bound != null && bound.isCast()) {
      return rewriteCast(cast, bound.getOperand(0).type(), bound.type());
    }
    if (!(node instanceof Call call)
        || isGuarded(call)
        || call.listOperands().stream().anyMatch(operand -> hasUnexpandedStar(operand))) {
      return node;
    }
    String name = call.getName();
    if (name.matches(EDITORS)) {
      JsonNumberFunction marker = name.matches(NORMALIZERS) ? MARK_LONG : MARK_RESPELLED;
      return markOperands(
          call,
          index ->
              (index == 1 && name.matches(PATH_EDITORS)) || isPlainLiteral(call.getOperand(index))
                  ? OPERAND
                  : formatMarkedDocument(OPERAND, marker));
    }
    if (isJsonAggregate(call)) {
      return markOperands(
          call,
          index ->
              index == getValueIndex(call)
                  ? formatMarkedDocument(OPERAND, MARK_RESPELLED)
                  : OPERAND);
    }
    if (name.matches(TRANSFORMS) && bound != null && !isPlainLiteral(call.getOperand(0))) {
      return rewriteExtraction(
          call.getOperand(0), OPERAND, call.withOperand(0, createReference()), bound.type());
    }
    if (!name.matches(CONSTRUCTORS)) {
      return node;
    }
    return markOperands(
        call,
        index -> {
          if (call.getOperand(index) instanceof Literal
              || (name.equals("json_object") && index % 2 == 0)) {
            return OPERAND;
          }
          return bound == null
              ? formatUntypedOperand(MARK_RESPELLED)
              : formatMarked(OPERAND, bound.getOperand(index).type(), MARK_RESPELLED);
        });
  }

  /** {@code source} is null if it is unknown. */
  private SqlExpression rewriteCast(Cast cast, @Nullable BoundType source, BoundType target) {
    if (isJson(target) || target.containsType("VARIANT")) {
      if (isMarked(cast.operand())) {
        return cast;
      }
      JsonNumberFunction marker = isJson(target) ? MARK_RESPELLED : REFUSE_ROUNDED;
      Cast marked =
          cast.withOperand(
              bindOperand(
                  cast.operand(),
                  source == null
                      ? formatUntypedOperand(marker)
                      : formatMarked(OPERAND, source, marker)));
      return isJson(target) ? restoreResult(marked, /* isText= */ false) : marked;
    }
    String document;
    if (source == null) {
      document =
          "(CASE WHEN typeof(%1$s) IN ('JSON', '%2$s') THEN %1$s::VARCHAR WHEN typeof(%1$s) = 'JSON[]' THEN %3$s END)"
              .formatted(
                  OPERAND,
                  isJsonList(target) ? "VARCHAR" : "JSON",
                  formatListDocument(OPERAND + "::JSON[]"));
    } else {
      document = isJsonList(source) ? formatListDocument(OPERAND) : OPERAND;
    }
    return rewriteExtraction(cast.operand(), document, cast.withOperand(createReference()), target);
  }

  private static boolean hasUnexpandedStar(SqlExpression operand) {
    return operand.findOwnNodes(Star.class).stream().anyMatch(Star::isColumns);
  }

  private static boolean isPlainLiteral(SqlExpression node) {
    return node instanceof Literal literal
        && !RESPELLED_LITERAL_PATTERN.matcher(literal.text()).find();
  }

  private static SqlExpression createReference() {
    return new ColumnReference(OPERAND);
  }

  private SqlExpression bindOperand(SqlExpression operand, String body) {
    return new Let(List.of(new Item(OPERAND, operand)), editor.createExpression(body)).toCall();
  }

  /** {@code formatOperand} returns {@link #OPERAND} for an operand that has no JSON. */
  private SqlExpression markOperands(Call call, IntFunction<String> formatOperand) {
    Call result = call;
    for (int index = 0; index < call.arguments().size(); index++) {
      String body = formatOperand.apply(index);
      if (!body.equals(OPERAND)) {
        result = result.withOperand(index, bindOperand(call.getOperand(index), body));
      }
    }
    return isGuarded(result)
        ? restoreResult(result, call.hasName("json_pretty", "json_normalize"))
        : call;
  }

  private SqlExpression restoreResult(SqlExpression marked, boolean isText) {
    return editor.createLet(formatRestored("$1", isText), marked);
  }

  private static String formatRestored(String value, boolean isText) {
    return "CASE WHEN contains(%1$s::VARCHAR, '%2$s') THEN coalesce(%3$s%4$s, %1$s) ELSE %1$s END"
        .formatted(value, START_MARKER, JsonMarkers.removeMarkers(value), isText ? "" : "::JSON");
  }

  /**
   * Marks {@link #OPERAND} if it is JSON. The parts of another type are unknown, so a number that
   * would be rounded there fails the job.
   */
  private static String formatUntypedOperand(JsonNumberFunction marker) {
    return """
        CASE WHEN typeof(%1$s) = 'JSON' THEN cast_to_type(%2$s, %1$s) ELSE %3$s END"""
        .formatted(
            OPERAND,
            formatMarkedDocument(OPERAND, marker),
            JsonMarkers.formatCheckedStruct(OPERAND));
  }

  /** Marks the parts of {@code value} that have the type JSON. */
  private static String formatMarked(String value, BoundType type, JsonNumberFunction marker) {
    if (!containsJson(type)) {
      return value;
    }
    String element = formatElementName(type);
    return switch (type.id()) {
      case "VARCHAR" -> formatMarkedDocument(value, marker);
      case "LIST", "ARRAY" ->
          "list_transform(%s, lambda %s: %s)"
              .formatted(value, element, formatMarked(element, getElementType(type), marker));
      case "MAP" ->
          "map_from_entries(list_transform(map_entries(%s), lambda %s: %s))"
              .formatted(value, element, formatMarked(element, getElementType(type), marker));
      case "STRUCT", "TUPLE" ->
          formatStruct(
              value,
              type,
              index ->
                  formatMarked(
                      formatField(value, index), type.children().get(index).type(), marker));
      default -> value;
    };
  }

  /** The element of a map is a struct of its key and its value. */
  private static BoundType getElementType(BoundType collection) {
    return collection.children().get(0).type();
  }

  /** The name differs from that of each nested collection. */
  private static String formatElementName(BoundType collection) {
    return OPERAND + collection.streamTypes().count();
  }

  private static String formatField(String struct, int index) {
    return "struct_extract_at(%s, %d)".formatted(struct, index + 1);
  }

  private static String formatStruct(String value, BoundType type, IntFunction<String> formatPart) {
    boolean isTuple = type.hasId("TUPLE");
    return "CASE WHEN %s IS NOT NULL THEN %s(%s) END"
        .formatted(
            value,
            isTuple ? "row" : "struct_pack",
            IntStream.range(0, type.children().size())
                .mapToObj(
                    index ->
                        (isTuple
                                ? ""
                                : Sql.quoteIdentifier(type.children().get(index).name()) + " := ")
                            + formatPart.apply(index))
                .collect(joining(", ")));
  }

  /**
   * Takes the text and JSON parts of the result from the marked document, and the others from
   * {@code extraction}, which reads {@link #OPERAND}. {@code document} is the SQL of that as one
   * document.
   */
  private SqlExpression rewriteExtraction(
      SqlExpression operand, String document, SqlExpression extraction, BoundType type) {
    String markedName = Let.formatName(2);
    String textName = Let.formatName(3);
    SqlExpression body =
        editor.createLet(
            """
            invoke(lambda %1$s: CASE WHEN $1 IS NOT NULL AND %1$s IS NOT NULL
              THEN invoke(lambda %2$s: %3$s, json_transform(%1$s, to_json(%4$s)::VARCHAR)) ELSE $1 END, %5$s)"""
                .formatted(
                    markedName,
                    textName,
                    formatMerged("$1", textName, type),
                    Sql.quoteLiteral(formatTextType(type)),
                    JsonMarkers.addMarkers(document, MARK_RESPELLED)),
            extraction);
    return new Let(List.of(new Item(OPERAND, operand)), body).toCall();
  }

  /** Returns a type of the shape of {@code type}, to which a marked document converts. */
  private static String formatTextType(BoundType type) {
    if (type.isText()) {
      return "VARCHAR";
    }
    return switch (type.id()) {
      case "LIST", "ARRAY" -> formatTextType(getElementType(type)) + "[]";
      case "MAP" ->
          "MAP(VARCHAR, %s)"
              .formatted(formatTextType(getElementType(type).children().get(1).type()));
      case "STRUCT" ->
          type.children().stream()
              .map(field -> Sql.quoteIdentifier(field.name()) + " " + formatTextType(field.type()))
              .collect(joining(", ", "STRUCT(", ")"));
      default -> "JSON";
    };
  }

  /** Returns {@code value} with the text and JSON parts of {@code marked}. */
  private static String formatMerged(String value, String marked, BoundType type) {
    if (!type.containsType("VARCHAR")) {
      return value;
    }
    return switch (type.id()) {
      // A cast of text to JSON[] keeps the JSON null, which a transform turns into NULL.
      case "VARCHAR" ->
          type.isText()
              ? formatRestored(marked, /* isText= */ true)
              : "coalesce(%s, %s)".formatted(formatRestored(marked, /* isText= */ false), value);
      case "LIST" -> formatMergedList(value, marked, type);
      case "ARRAY" ->
          "cast_to_type(%s, %s)".formatted(formatMergedList(value, marked, type), value);
      case "MAP" ->
          "map_from_entries(%s)"
              .formatted(
                  formatMergedList(
                      "map_entries(" + value + ")", "map_entries(" + marked + ")", type));
      case "STRUCT" ->
          formatStruct(
              value,
              type,
              index ->
                  formatMerged(
                      formatField(value, index),
                      formatField(marked, index),
                      type.children().get(index).type()));
      default -> value;
    };
  }

  private static String formatMergedList(String value, String marked, BoundType type) {
    String pair = formatElementName(type);
    return "CASE WHEN %1$s IS NOT NULL THEN list_transform(list_zip(%1$s, %2$s), lambda %3$s: %4$s) END"
        .formatted(
            value,
            marked,
            pair,
            formatMerged(formatField(pair, 0), formatField(pair, 1), getElementType(type)));
  }

  private static boolean isUnguardedTable(FromItem table) {
    return table.source() instanceof TableFunction function
        && function.call() instanceof Call call
        && call.hasName("json_each", "json_tree")
        && !call.arguments().isEmpty()
        && !isPlainLiteral(call.getOperand(0))
        && !isGuarded(call);
  }

  private FromItem rewriteTable(FromItem table) {
    TableFunction function = (TableFunction) table.source();
    Call call = (Call) function.call();
    SqlExpression document =
        bindOperand(call.getOperand(0), formatMarkedDocument(OPERAND, MARK_RESPELLED));
    String query =
        """
        SELECT * REPLACE (%s AS value, %s AS atom,
          CASE WHEN starts_with(atom::VARCHAR, '"%s') THEN 'DOUBLE' ELSE type END AS type) FROM "$1\""""
            .formatted(
                formatRestored("value", /* isText= */ false),
                formatRestored("atom", /* isText= */ false),
                START_MARKER);
    FromItem markedTable =
        new FromItem(new TableFunction(call.withOperand(0, document), function.hasOrdinality()));
    return new FromItem(
        new DerivedTable(editor.createQuery(query, markedTable)),
        table.getName(),
        table.columnAliases(),
        table.sample());
  }
}
