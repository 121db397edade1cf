package dev.stagewrite.sql.analysis;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Compound;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.TypeName;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TextSpan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the bound forms of the expressions of a syntax tree, by their locations in the text. Some
 * have none: a folded constant, the body of a lambda, or a part of an unused CTE.
 */
public final class BoundForms {
  /** The scope of the sort keys of a set operation, which repeat the select items of a branch. */
  private static final int COMPOUND_SCOPE = -1;

  private final AnalysisContext context;
  private final Map<TextSpan, List<BoundExpression>> formsBySpan = new HashMap<>();
  private final Map<Object, Map<SqlExpression, List<Occurrence>>> occurrencesByKind =
      new HashMap<>();
  private final Map<Map.Entry<SqlExpression, List<String>>, Boolean> exclusions = new HashMap<>();
  private final IdentityHashMap<SqlExpression, Integer> scopeIndexes = new IdentityHashMap<>();

  private final Map<TypeName, Optional<SqlType>> typesByName = new HashMap<>();
  private boolean isIndexed;

  /** An expression, and the index of the innermost query that contains it. */
  private record Occurrence(SqlExpression expression, int scopeIndex) {}

  BoundForms(AnalysisContext context) {
    this.context = context;
  }

  /**
   * Returns the bound expressions at the location of {@code expression}, innermost first. The outer
   * ones are implicit casts. A redundant cast has only those. An expression over COLUMNS has a form
   * for each column.
   */
  public List<BoundExpression> listForms(SqlExpression expression) {
    indexForms();
    return formsBySpan.getOrDefault(context.getSpan(expression), List.of());
  }

  /** Returns whether {@code expression} casts a cast to the type that it already has. */
  public boolean isRepeatedCast(SqlExpression expression) {
    return expression instanceof Cast outer
        && outer.operand() instanceof Cast inner
        && (outer.type().equals(inner.type())
            || findType(outer)
                .filter(type -> findType(inner).equals(Optional.of(type)))
                .isPresent());
  }

  private Optional<SqlType> findType(Cast cast) {
    return typesByName.computeIfAbsent(
        cast.type(),
        name ->
            context
                .withSql(
                    "SELECT "
                        + context.formatExpression(cast.withOperand(new ColumnReference("range")))
                        + " FROM range(0)")
                .getColumns()
                .stream()
                .findFirst()
                .map(Column::type));
  }

  private void indexForms() {
    if (!isIndexed) {
      isIndexed = true;
      for (BoundExpression bound :
          context.getPlan().findExpressions(bound -> bound.span().isKnown())) {
        formsBySpan.computeIfAbsent(bound.span(), span -> new ArrayList<>()).add(bound);
      }
      List<Cast> casts = context.findNodes(Cast.class);
      for (int index = casts.size() - 1; index >= 0; index--) {
        relocateOperand(casts.get(index));
      }
    }
  }

  /** DuckDB drops a cast to its operand's own type, and gives the operand the cast's location. */
  private void relocateOperand(Cast cast) {
    List<BoundExpression> forms = formsBySpan.getOrDefault(context.getSpan(cast), List.of());
    TextSpan operandSpan = context.getSpan(cast.operand());
    if (forms.isEmpty() || !operandSpan.isKnown() || operandSpan.equals(context.getSpan(cast))) {
      return;
    }
    BoundExpression innermost = forms.get(0);
    if (innermost.isCast()
        ? !formsBySpan.containsKey(operandSpan) && isRepeatedCast(cast)
        : !innermost.form().name().isEmpty()
            || innermost.form() instanceof BoundExpression.Construct) {
      // The plan has a copy for each use of an alias, and for each column of COLUMNS.
      Predicate<BoundExpression> isOperand =
          bound -> innermost.isCast() ? bound.type().equals(innermost.type()) : !bound.isCast();
      formsBySpan
          .computeIfAbsent(operandSpan, span -> new ArrayList<>())
          .addAll(forms.stream().filter(isOperand).toList());
      forms.removeIf(isOperand);
    }
  }

  /**
   * Maps each expression whose bound form satisfies {@code filter} to that form. DuckDB binds only
   * one of a SELECT's equal aggregates or keys, which then stands for all.
   */
  public IdentityHashMap<SqlExpression, BoundExpression> matchExpressions(
      Predicate<BoundExpression> filter) {
    IdentityHashMap<SqlExpression, BoundExpression> matches = new IdentityHashMap<>();
    if (!context.getPlan().hasExpression(filter)) {
      return matches;
    }
    for (SqlExpression expression : context.findNodes(SqlExpression.class)) {
      listForms(expression).stream()
          .filter(filter)
          .findFirst()
          .ifPresent(
              bound -> {
                matches.put(expression, bound);
                listRepetitions(expression, bound)
                    .forEach(copy -> matches.putIfAbsent(copy, bound));
              });
    }
    return matches;
  }

  /**
   * Maps each operand whose own forms have a cast that satisfies {@code filter} to that cast, and
   * also that operand in each copy of its parent, such as the select item of a GROUP BY key.
   */
  public IdentityHashMap<SqlExpression, BoundExpression> matchCastOperands(
      Predicate<BoundExpression> filter) {
    IdentityHashMap<SqlExpression, BoundExpression> matches = new IdentityHashMap<>();
    if (!context.getPlan().hasExpression(filter)) {
      return matches;
    }
    for (SqlExpression expression : context.findNodes(SqlExpression.class)) {
      listForms(expression).stream()
          .filter(bound -> bound.isCast() && filter.test(bound))
          .findFirst()
          .ifPresent(cast -> matches.put(expression, cast));
    }
    for (SqlExpression parent : context.findNodes(SqlExpression.class)) {
      List<SqlExpression> operands = listOperands(parent);
      for (int index = 0; index < operands.size(); index++) {
        BoundExpression cast = matches.get(operands.get(index));
        if (cast == null) {
          continue;
        }
        for (SqlExpression copy : listCopies(parent)) {
          SqlExpression operand = listOperands(copy).get(index);
          if (listForms(operand).isEmpty()) {
            matches.putIfAbsent(operand, cast);
          }
        }
      }
    }
    return matches;
  }

  /** Returns the nearest expressions below {@code node}, outside its subqueries. */
  private static List<SqlExpression> listOperands(SqlNode node) {
    return node.listChildren().stream()
        .filter(child -> !(child instanceof Query))
        .flatMap(
            child ->
                child instanceof SqlExpression operand
                    ? Stream.of(operand)
                    : listOperands(child).stream())
        .toList();
  }

  /**
   * Returns whether the plan shows that {@code expression} computes no value that is or contains
   * one of {@code typeIds}. Equal expressions get the same answer, so that a rewrite that depends
   * on it keeps a select item equal to its GROUP BY key.
   */
  public boolean excludesTypes(SqlExpression expression, String... typeIds) {
    return exclusions.computeIfAbsent(
        Map.entry(Expressions.normalizeNames(expression), List.of(typeIds)),
        unused -> checkOccurrences(expression, typeIds));
  }

  private boolean checkOccurrences(SqlExpression expression, String... typeIds) {
    List<SqlExpression> copies =
        listOccurrences(expression).stream().map(Occurrence::expression).toList();
    Set<SqlExpression> lambdaParts =
        Expressions.toIdentitySet(
            context.findNodes(Lambda.class).stream()
                .flatMap(lambda -> lambda.findNodes(SqlExpression.class).stream()));
    return copies.stream().allMatch(copy -> !lambdaParts.contains(copy) && hasLocatedCopy(copy))
        && copies.stream()
            .flatMap(copy -> listForms(copy).stream())
            .flatMap(bound -> bound.findNodes(BoundExpression.class).stream())
            .noneMatch(bound -> bound.type().containsType(typeIds));
  }

  private boolean hasLocatedCopy(SqlExpression expression) {
    return isLocated(expression) || listCopies(expression).stream().anyMatch(this::isLocated);
  }

  /**
   * Returns whether the plan computes {@code expression} at its location. A folded constant, or an
   * implicit cast of a group's key, has that location too, but not the types of the operands.
   */
  private boolean isLocated(SqlExpression expression) {
    return listForms(expression).stream()
        .anyMatch(
            bound ->
                expression instanceof Cast cast
                    ? bound.isCast()
                        && bound
                            .type()
                            .hasId(
                                cast.type().getName().replace("TIMESTAMPTZ", BoundType.TIMESTAMPTZ))
                    : !bound.isCast() && !bound.isConstant());
  }

  /** Returns {@code expression} and the same expressions in its innermost query. */
  public List<SqlExpression> listCopies(SqlExpression expression) {
    return listOccurrences(expression).stream()
        .filter(
            occurrence ->
                occurrence.scopeIndex() == getScopeIndex(expression)
                    || occurrence.scopeIndex() == COMPOUND_SCOPE)
        .map(Occurrence::expression)
        .filter(copy -> Expressions.isSameExpression(copy, expression))
        .toList();
  }

  private List<SqlExpression> listRepetitions(SqlExpression expression, BoundExpression bound) {
    List<SqlExpression> copies = listCopies(expression);
    // If fee and detail.fee are both bound, each stands for the copies with its own names.
    Set<List<String>> otherPaths =
        copies.stream()
            .filter(copy -> !isRepetition(copy, bound))
            .map(Expressions::listColumnPaths)
            .filter(paths -> !paths.equals(Expressions.listColumnPaths(expression)))
            .collect(Collectors.toSet());
    return copies.stream()
        .filter(
            copy ->
                isRepetition(copy, bound)
                    && !otherPaths.contains(Expressions.listColumnPaths(copy)))
        .toList();
  }

  /**
   * Returns whether {@code copy} only reads the result of {@code bound}. An implicit cast of that
   * result has the location of the copy.
   */
  private boolean isRepetition(SqlExpression copy, BoundExpression bound) {
    return listForms(copy).isEmpty()
        || listForms(copy).stream()
            .filter(BoundExpression::isCast)
            .map(cast -> cast.getOperand(0))
            .anyMatch(
                operand ->
                    operand.form() instanceof BoundExpression.Reference
                        && operand.type().equals(bound.type()));
  }

  /**
   * Returns the expressions of the statement that differ from {@code expression} only in
   * qualifiers.
   */
  private List<Occurrence> listOccurrences(SqlExpression expression) {
    return occurrencesByKind
        .computeIfAbsent(
            getKind(expression),
            kind ->
                context.findNodes(SqlExpression.class).stream()
                    .filter(other -> getKind(other).equals(kind))
                    .map(other -> new Occurrence(other, getScopeIndex(other)))
                    .collect(
                        Collectors.groupingBy(
                            other -> Expressions.normalizeNames(other.expression()))))
        .getOrDefault(Expressions.normalizeNames(expression), List.of());
  }

  private static Object getKind(SqlExpression expression) {
    return expression instanceof Call call ? call.getName() : expression.getClass();
  }

  private int getScopeIndex(SqlExpression expression) {
    if (scopeIndexes.isEmpty()) {
      List<Query> scopes = context.findNodes(Query.class);
      for (int index = 0; index < scopes.size(); index++) {
        for (SqlExpression member : scopes.get(index).findOwnNodes(SqlExpression.class)) {
          scopeIndexes.put(
              member, scopes.get(index).body() instanceof Compound ? COMPOUND_SCOPE : index);
        }
      }
    }
    return requireNonNull(scopeIndexes.get(expression));
  }
}
