package dev.stagewrite.sql.guard;

import static dev.stagewrite.engine.JsonNumberFunction.MARK_RESPELLED;
import static dev.stagewrite.sql.guard.JsonMarkers.removeMarkers;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.arithmetic.CapturedValues;
import dev.stagewrite.sql.rewrite.Let;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * DuckDB's JSON lookups print each number from a DOUBLE. If a result has such a number, this
 * repeats the lookup on a document whose numbers are strings, which keep their text.
 */
public final class JsonNumberGuard {
  private static final String TEXT_FUNCTIONS = "->>|json_extract_(string|path_text)";
  private static final String JSON_FUNCTIONS = "json_extract(_path)?|json_value";
  private static final Pattern PATH_STEPS_PATTERN = Pattern.compile("(\\.\\w+|\\[\\d{1,9}])+");

  /** The parameter of the Let that marks the document of a lookup of several values. */
  private static final String DOCUMENT = Let.formatName(0) + "_document";

  private JsonNumberGuard() {}

  /**
   * What a lookup returns.
   *
   * @param bound null if the plan does not locate the lookup
   */
  private record Lookup(
      String function, boolean isText, boolean isList, @Nullable BoundExpression bound) {
    static Lookup of(BoundExpression bound) {
      return new Lookup(
          bound.form().name(),
          bound.type().streamTypes().anyMatch(BoundType::isText),
          bound.type().hasId("LIST"),
          bound);
    }

    static Lookup ofScalar(String function) {
      return new Lookup(function, !function.matches("json_extract(_path)?"), false, null);
    }
  }

  public static AnalysisContext rewriteQuery(AnalysisContext original) {
    AnalysisContext context =
        JsonSubscriptGuard.rewriteQuery(JsonStructGuard.rewriteQuery(original));
    QueryEditor editor = new QueryEditor(context);
    IdentityHashMap<SqlExpression, Lookup> lookups = new IdentityHashMap<>();
    context
        .getBoundForms()
        .matchExpressions(JsonNumberGuard::isLookup)
        .forEach((node, bound) -> lookups.put(node, Lookup.of(bound)));
    new IdentityHashMap<>(lookups)
        .forEach((node, lookup) -> addInnerLookups(lookups, node, requireNonNull(lookup.bound)));
    // The plan has no location for a call in a lambda, or for the inner operators of a -> b -> c.
    for (Call call : context.findNodes(Call.class)) {
      if (call.getName().matches(TEXT_FUNCTIONS + "|" + JSON_FUNCTIONS) && hasSingleResult(call)) {
        lookups.putIfAbsent(call, Lookup.ofScalar(call.getName()));
      }
    }
    CapturedValues captures = new CapturedValues(context);
    context.findNodes(Lambda.class).stream()
        .filter(lambda -> lambda.hasKeyword() && !Let.isGenerated(lambda))
        .flatMap(lambda -> lambda.findNodes(SqlExpression.class).stream())
        .forEach(
            node -> lookups.computeIfAbsent(node, unused -> findLookup(context, captures, node)));
    for (SqlExpression outer : List.copyOf(lookups.keySet())) {
      SqlNode node = outer;
      while (!node.listChildren().isEmpty()
          && node.listChildren().get(0) instanceof Lambda inner
          && !inner.hasKeyword()) {
        if (findMergedPath(node).isPresent()) {
          lookups.remove(inner);
        } else {
          lookups.putIfAbsent(inner, Lookup.ofScalar("json_extract"));
        }
        node = inner;
      }
    }
    for (Call call : context.findNodes(Call.class)) {
      if (call.isCall("invoke") && hasMarker(call.getOperand(0))) {
        call.listOperands().forEach(lookups::remove);
      }
      if (!call.arguments().isEmpty() && isMarkedDocument(call.getOperand(0))) {
        lookups.remove(call);
      }
    }
    return editor.rewriteEntries(lookups, (node, lookup) -> rewriteNode(editor, node, lookup));
  }

  /** The plan does not locate a dot between two subscripts, but it is the outer one's operand. */
  private static void addInnerLookups(
      IdentityHashMap<SqlExpression, Lookup> lookups, SqlExpression node, BoundExpression bound) {
    if (isExtraction(node)
        && node.listChildren().get(0) instanceof SqlExpression inner
        && isExtraction(inner)
        && isLookup(bound.getOperand(0))
        && lookups.putIfAbsent(inner, Lookup.of(bound.getOperand(0))) == null) {
      addInnerLookups(lookups, inner, bound.getOperand(0));
    }
  }

  private static boolean isExtraction(SqlExpression node) {
    return node.isOperation(OperationType.ARRAY_EXTRACT)
        || node.isOperation(OperationType.STRUCT_EXTRACT);
  }

  /** Returns null unless {@code node} is a lookup. Its path decides whether it returns a list. */
  private static @Nullable Lookup findLookup(
      AnalysisContext context, CapturedValues captures, SqlExpression node) {
    String function;
    if (node instanceof Lambda arrow && !arrow.hasKeyword()) {
      function = "json_extract";
    } else if (node instanceof Call call
        && call.getName().matches(TEXT_FUNCTIONS + "|" + JSON_FUNCTIONS)
        && call.arguments().size() == 2) {
      function = call.getName();
    } else {
      return null;
    }
    SqlExpression path =
        captures.expandAliases(
            node instanceof Call call ? call.getOperand(1) : ((Lambda) node).body());
    Lookup scalar = Lookup.ofScalar(function);
    // Only a constant can be a list of paths, or have a wildcard.
    boolean isList =
        !isSinglePath(path)
            && !Expressions.readsColumn(path)
            && context
                .withSql(
                    "SELECT json_extract(range::VARCHAR, %s) FROM range(0)"
                        .formatted(context.formatExpression(path)))
                .tryBind()
                .hasExpression(bound -> isLookup(bound) && bound.type().hasId("LIST"));
    return new Lookup(function, scalar.isText, isList, null);
  }

  /** Returns the path {@code $.b[2]} if {@code lookup} is such a chain as {@code a -> 'b' -> 2}. */
  private static Optional<String> findMergedPath(SqlNode lookup) {
    List<SqlNode> operands = lookup.listChildren();
    return (lookup instanceof Call || lookup instanceof Lambda)
            && operands.size() == 2
            && operands.get(0) instanceof Lambda inner
            && !inner.hasKeyword()
        ? findPathStep(inner.body())
            .flatMap(first -> findPathStep(operands.get(1)).map(second -> "$" + first + second))
        : Optional.empty();
  }

  private static Optional<String> findPathStep(SqlNode node) {
    if (!(node instanceof Literal literal)) {
      return Optional.empty();
    }
    String step =
        switch (literal.kind()) {
          case INTEGER -> "[" + literal.text() + "]";
          case STRING ->
              literal.text().matches("\\w+")
                  ? "." + literal.text()
                  : literal.text().replaceFirst("(?s)^(?:\\$|.*)", "");
          default -> "";
        };
    return Optional.of(step).filter(PATH_STEPS_PATTERN.asMatchPredicate());
  }

  private static boolean hasSingleResult(Call call) {
    return call.arguments().size() == 2 && isSinglePath(call.getOperand(1));
  }

  private static boolean isSinglePath(SqlExpression path) {
    return path instanceof Literal literal && !literal.text().contains("*");
  }

  private static boolean hasMarker(SqlExpression node) {
    return node.hasNode(Call.class, call -> call.isCall(MARK_RESPELLED.getSqlName()));
  }

  private static boolean isMarkedDocument(SqlExpression node) {
    return (node instanceof Call call && call.isCall(MARK_RESPELLED.getSqlName()))
        || Let.find(node).filter(let -> let.bindings().get(0).alias().equals(DOCUMENT)).isPresent();
  }

  /** Returns the lookup of a column's field that {@code node} guards, which a scan may evaluate. */
  public static Optional<SqlExpression> findGuardedLookup(SqlExpression node) {
    return node instanceof Call call
            && call.isCall("invoke")
            && call.arguments().size() == 3
            && call.getOperand(2) instanceof Call lookup
            && lookup.arguments().size() == 2
            && lookup.getOperand(0).equals(call.getOperand(1))
            && hasMarker(call.getOperand(0))
        ? Optional.of(lookup)
        : Optional.empty();
  }

  private static boolean isLookup(BoundExpression bound) {
    return bound.operands().size() == 2 && bound.isCall(TEXT_FUNCTIONS + "|" + JSON_FUNCTIONS);
  }

  private static SqlExpression rewriteNode(QueryEditor editor, SqlExpression node, Lookup lookup) {
    List<SqlNode> operands = node.listChildren();
    Optional<String> mergedPath = findMergedPath(node);
    if (mergedPath.isPresent()) {
      // The guard of an inner lookup would have to restore every number of its result.
      return rewriteNode(
          editor,
          new Lambda(
              ((Lambda) operands.get(0)).parameters(), Literal.ofString(mergedPath.get()), false),
          new Lookup(lookup.function, lookup.isText, lookup.isList, null));
    }
    if ((node instanceof Call || node instanceof Lambda) && operands.size() == 2) {
      return rewriteLookup(
          editor, lookup, (SqlExpression) operands.get(0), (SqlExpression) operands.get(1));
    }
    BoundExpression bound = requireNonNull(lookup.bound);
    String path = bound.getOperand(1).getConstantText();
    if (isExtraction(node)) {
      // DuckDB converts a constant subscript to a path, and passes a computed one unchanged.
      return rewriteLookup(
          editor,
          lookup,
          (SqlExpression) operands.get(0),
          path.startsWith("$") ? Literal.ofString(path) : (SqlExpression) operands.get(1));
    }
    if (node instanceof ColumnReference column && path.startsWith("$")) {
      // Each name after the JSON value is one lookup.
      int nameCount = column.path().size() - 1;
      for (BoundExpression inner = bound.getOperand(0);
          isLookup(inner);
          inner = inner.getOperand(0)) {
        path = inner.getOperand(1).getConstantText() + path.substring(1);
        nameCount--;
      }
      if (nameCount > 0) {
        return rewriteLookup(
            editor,
            lookup,
            new ColumnReference(column.path().subList(0, nameCount)),
            Literal.ofString(path));
      }
    }
    return node;
  }

  private static SqlExpression rewriteLookup(
      QueryEditor editor, Lookup lookup, SqlExpression document, SqlExpression path) {
    String function =
        lookup.function.matches(TEXT_FUNCTIONS) ? "json_extract_string" : lookup.function;
    String cast = lookup.isText ? "" : "::JSON";
    if (lookup.isList) {
      String exactList =
          "list_transform(%s($3, $2), lambda stagewrite_item: coalesce(%s%s, stagewrite_item))"
              .formatted(function, removeMarkers("stagewrite_item"), cast);
      // A list of paths must stay a constant, and a computed one is none inside a lambda.
      return editor.createExpression(
          document instanceof ColumnReference && isLiteralPath(path)
              ? "invoke(lambda stagewrite_list: CASE WHEN regexp_matches(stagewrite_list::VARCHAR, '\\d[.e]') THEN %s ELSE stagewrite_list END, %s($1, $2))"
                  .formatted(exactList, function)
              : exactList,
          document,
          path,
          new Let(
                  List.of(new Item(DOCUMENT, document)),
                  editor.createExpression(
                      JsonMarkers.formatMarkedDocument(DOCUMENT, MARK_RESPELLED)))
              .toCall());
    }
    String call = function + "($1, $2)";
    // The lookup has validated text, so only another type needs the cast.
    String marked =
        JsonMarkers.addMarkers(
            lookup.bound == null || lookup.bound.getOperand(0).isCast() ? "$1::JSON" : "$1",
            MARK_RESPELLED);
    String body =
        "CASE WHEN regexp_matches($3::VARCHAR, '^(-?\\d+[.e]|[\\[{])') THEN coalesce(%s%s, $3) ELSE $3 END"
            .formatted(removeMarkers("%s(%s, $2)".formatted(function, marked)), cast);
    if (document instanceof ColumnReference && path instanceof Literal) {
      return editor.createLet(body, document, path, editor.createExpression(call, document, path));
    }
    return editor.createLet(
        "invoke(lambda %s: %s, %s)"
            .formatted(Let.formatName(3), body.replace("$3", Let.formatName(3)), call),
        document,
        path);
  }

  private static boolean isLiteralPath(SqlExpression path) {
    return path instanceof Literal
        || (!path.listChildren().isEmpty()
            && path.listChildren().stream().allMatch(Literal.class::isInstance));
  }
}
