package dev.stagewrite.sql.arithmetic;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.rewrite.RewriteRule;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Compound;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlExpression.TypeName;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.ValueRows;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Keeps all decimal places where values of several types meet. If their common type would exceed 38
 * digits, DuckDB drops decimal places and rounds silently. This rule drops integer digits instead,
 * so that a value either stays exact or fails its cast.
 */
public final class CommonTypeRule {
  /** It changes the precision and the scale of decimal result columns. */
  public static final RewriteRule RULE =
      new RewriteRule(
          "common_decimal_types", CommonTypeRule::rewriteQuery, CommonTypeRule::differInDigits);

  /** The arguments of these functions, or their elements, get one type. */
  private static final Pattern LIST_FUNCTION_PATTERN =
      Pattern.compile(
          "\\|\\||contains|(list|array)_(value|pack|concat|cat|append|prepend|push_back|push_front|contains|has|has_any|has_all|position|indexof|intersect)");

  private final QueryEditor editor;
  private final NameResolver names;
  private final TypeResolver types;

  private CommonTypeRule(AnalysisContext context) {
    editor = new QueryEditor(context);
    names = new NameResolver(context);
    types = names.getTypes();
  }

  /** Returns whether the types differ at most in the precision and the scale of decimals. */
  static boolean differInDigits(SqlType first, SqlType second) {
    return eraseDigits(first).equals(eraseDigits(second));
  }

  private static SqlType eraseDigits(SqlType type) {
    return type.getKind() == SqlType.Kind.DECIMAL
        ? SqlType.ofDecimal(1, 0)
        : type.mapChildren(CommonTypeRule::eraseDigits);
  }

  private static AnalysisContext rewriteQuery(AnalysisContext context) {
    ImplicitCastRefusals.checkQuery(context);
    Optional<BoundExpression> cast = findImplicitRounding(context);
    if (cast.isEmpty() && !context.getPlan().hasExpression(CommonTypeRule::isFoldedWideDecimal)) {
      return context;
    }
    CommonTypeRule rule = new CommonTypeRule(context);
    AnalysisContext result = rule.editor.rewriteNodes(SqlNode.class, rule::widenOperands);
    if (!result.getSql().equals(context.getSql())) {
      // A wider result can need a wider type in the expression that reads it.
      return rewriteQuery(result);
    }
    if (cast.isPresent()) {
      throw Refusals.createScaleRefusal(
          getMaximumScale(cast.get().getOperand(0).type()), getMaximumScale(cast.get().type()));
    }
    return context;
  }

  /** The binder evaluates constant arguments, and their casts with them. */
  private static boolean isFoldedWideDecimal(BoundExpression bound) {
    return bound.isConstant()
        && bound
            .type()
            .streamTypes()
            .anyMatch(type -> type.precision() == SqlType.MAXIMUM_DECIMAL_PRECISION);
  }

  private static Optional<BoundExpression> findImplicitRounding(AnalysisContext context) {
    if (!context
        .getPlan()
        .hasExpression(bound -> isRoundingCast(bound) && !isWrittenCast(context, bound))) {
      return Optional.empty();
    }
    // Some of the user's casts have no location, so this copy of the query casts from text instead.
    QueryEditor editor = new QueryEditor(context);
    BoundPlan plan =
        editor
            .rewriteMatches(
                Cast.class,
                cast ->
                    cast.type()
                        .hasNode(
                            TypeName.class, type -> type.getName().matches("DEC|DECIMAL|NUMERIC")),
                cast -> cast.withOperand(editor.createExpression("$1::VARCHAR", cast.operand())))
            .getPlan();
    plan.requireValid();
    return plan.findExpressions(CommonTypeRule::isRoundingCast).stream().findFirst();
  }

  /** An implicit cast of a written cast's result has the same location, but a lower scale. */
  private static boolean isWrittenCast(AnalysisContext context, BoundExpression bound) {
    List<Item> parameters =
        List.of(
            new Item(Literal.ofInteger(bound.type().precision())),
            new Item(Literal.ofInteger(bound.type().scale())));
    return bound.span().isKnown()
        && context.hasNode(
            Cast.class,
            cast ->
                context.getSpan(cast).equals(bound.span())
                    && cast.type().parameters().equals(parameters));
  }

  private static boolean isRoundingCast(BoundExpression bound) {
    return bound.isCast()
        && dropsDigits(bound.getOperand(0).type(), bound.type())
        && !dropsOnlyZeros(bound);
  }

  /** The text of a decimal constant is its unscaled value. */
  static boolean dropsOnlyZeros(BoundExpression cast) {
    int digitCount = cast.getOperand(0).type().scale() - cast.type().scale();
    return digitCount > 0
        && cast.getOperand(0).getConstantText().matches("0|.*0{" + digitCount + "}");
  }

  private static boolean dropsDigits(BoundType source, BoundType target) {
    if (source.hasId("DECIMAL")) {
      return target.hasId("DECIMAL") && target.scale() < source.scale();
    }
    for (int index = 0; index < source.children().size(); index++) {
      BoundType.Field field = source.children().get(index);
      for (int targetIndex = 0; targetIndex < target.children().size(); targetIndex++) {
        BoundType.Field targetField = target.children().get(targetIndex);
        boolean isSameField =
            (field.name().isEmpty() || targetField.name().isEmpty())
                ? index == targetIndex
                : field.name().equalsIgnoreCase(targetField.name());
        if (isSameField && dropsDigits(field.type(), targetField.type())) {
          return true;
        }
      }
    }
    return false;
  }

  private static int getMaximumScale(BoundType type) {
    return type.streamTypes().mapToInt(BoundType::scale).max().orElse(0);
  }

  private SqlNode widenOperands(SqlNode original, SqlNode node) {
    if (original instanceof Compound compound) {
      return widenBranches(compound, (Compound) node);
    }
    if (original instanceof Subquery subquery && subquery.operand() != null) {
      return widenQuantifier(subquery, (Subquery) node);
    }
    IdentityHashMap<SqlNode, SqlType> targets = new IdentityHashMap<>();
    for (List<SqlExpression> group : listOperandGroups(original)) {
      if (group.size() > 1
          && group.stream().allMatch(operand -> new Item(operand).isUnnamedColumn())) {
        List<SqlType> groupTypes = group.stream().map(types::getType).distinct().toList();
        group.forEach(
            operand ->
                findWiderType(types.getType(operand), groupTypes)
                    .ifPresent(type -> targets.put(operand, type)));
      }
    }
    Iterator<SqlNode> originalChildren = original.listChildren().iterator();
    return targets.isEmpty()
        ? node
        : node.mapChildren(
            child -> {
              SqlType target = targets.get(originalChildren.next());
              return target == null ? child : castOperand((SqlExpression) child, target);
            });
  }

  /** Returns each group of the children of {@code node} that DuckDB casts to one type. */
  private static List<List<SqlExpression>> listOperandGroups(SqlNode node) {
    if (node instanceof ValueRows values) {
      return IntStream.range(0, values.rows().get(0).size())
          .mapToObj(index -> values.rows().stream().map(row -> row.get(index)).toList())
          .toList();
    }
    if (node instanceof Call call && LIST_FUNCTION_PATTERN.matcher(call.getName()).matches()) {
      return List.of(call.listOperands());
    }
    if (node instanceof Operation operation
        && operation.type() == OperationType.ARRAY_CONSTRUCTOR) {
      return List.of(operation.operands());
    }
    return node instanceof SqlExpression expression
        ? List.of(Selections.listCandidates(expression))
        : List.of();
  }

  private Compound widenBranches(Compound original, Compound compound) {
    List<OutputColumn> columns = names.getColumns().listOutputs(original);
    Iterator<Query> originalBranches = original.branches().iterator();
    NodeMapper mapper =
        branch -> {
          Query originalBranch = originalBranches.next();
          List<OutputColumn> merged =
              original.kind() != Compound.Kind.UNION_BY_NAME
                  ? columns
                  : names.getColumns().listOutputs(originalBranch).stream()
                      .flatMap(
                          output ->
                              columns.stream()
                                  .filter(column -> column.name().equalsIgnoreCase(output.name())))
                      .toList();
          return widenColumns(
              originalBranch,
              (Query) branch,
              merged.stream()
                  .map(column -> column.listOrigins().stream().map(types::getType).toList())
                  .toList());
        };
    return mapper.replaceChildren(compound);
  }

  private Subquery widenQuantifier(Subquery original, Subquery subquery) {
    List<OutputColumn> outputs = names.getColumns().listOutputs(original.query());
    List<SqlType> fieldTypes =
        Projections.toRow(requireNonNull(original.operand()), outputs.size())
            .listOperands()
            .stream()
            .map(types::getType)
            .toList();
    if (fieldTypes.size() != outputs.size()) {
      return subquery;
    }
    Call row = Projections.toRow(requireNonNull(subquery.operand()), outputs.size());
    for (int index = 0; index < outputs.size(); index++) {
      row =
          row.withOperand(
              index,
              widenOperand(
                  row.getOperand(index),
                  fieldTypes.get(index),
                  List.of(types.getCommonType(outputs.get(index).listOrigins()))));
    }
    Subquery result =
        new Subquery(
            subquery.kind(),
            widenColumns(
                original.query(), subquery.query(), fieldTypes.stream().map(List::of).toList()),
            Projections.toOperand(row),
            subquery.comparison());
    return result.equals(subquery) ? subquery : result;
  }

  /** {@code otherTypes} has the types that each column of {@code query} is combined with. */
  private Query widenColumns(Query original, Query query, List<List<SqlType>> otherTypes) {
    List<Item> items = new ArrayList<>();
    for (OutputColumn output : names.getColumns().listOutputs(original)) {
      items.add(
          new Item(
              output.name(),
              widenOperand(
                  Projections.getColumn(items.size()),
                  types.getCommonType(output.listOrigins()),
                  otherTypes.get(items.size()))));
    }
    return items.stream().anyMatch(item -> item.expression() instanceof Cast)
        ? Projections.projectQuery(query, items.size(), items)
        : query;
  }

  private SqlExpression widenOperand(
      SqlExpression operand, SqlType type, List<SqlType> otherTypes) {
    return findWiderType(type, otherTypes)
        .map(target -> castOperand(operand, target))
        .orElse(operand);
  }

  private SqlExpression castOperand(SqlExpression operand, SqlType type) {
    return editor.createExpression("CAST($1 AS " + type + ")", operand);
  }

  /** Returns a type for the values of {@code type} that has room for the others' decimal places. */
  private static Optional<SqlType> findWiderType(SqlType type, List<SqlType> otherTypes) {
    SqlType result = type;
    for (SqlType other : otherTypes) {
      result = widenType(result, other);
    }
    return result.equals(type) ? Optional.empty() : Optional.of(result);
  }

  private static SqlType widenType(SqlType type, SqlType other) {
    if (isList(type)) {
      return type.mapChildren(element -> widenType(element, other));
    }
    if (isList(other)) {
      return widenType(type, other.getChildren().get(0).type());
    }
    if (type.getKind() == SqlType.Kind.DECIMAL) {
      return type.getPrecision() - type.getScale() + TypeResolver.getScale(other)
              > SqlType.MAXIMUM_DECIMAL_PRECISION
          ? SqlType.ofDecimal(SqlType.MAXIMUM_DECIMAL_PRECISION, other.getScale())
          : type;
    }
    return type.getChildren().isEmpty()
        ? type
        : type.withChildren(
            type.getChildren().stream()
                .map(
                    field ->
                        new SqlType.Field(
                            field.name(),
                            widenType(
                                field.type(),
                                other.findChildType(field.name()).orElse(field.type()))))
                .toList());
  }

  private static boolean isList(SqlType type) {
    return type.getKind() == SqlType.Kind.LIST || type.getKind() == SqlType.Kind.ARRAY;
  }
}
