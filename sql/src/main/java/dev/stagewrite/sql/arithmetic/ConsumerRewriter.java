package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.engine.fraction.FractionFunction;
import dev.stagewrite.engine.fraction.Opcode;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.arithmetic.Formula.Constant;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.ComparisonType;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Between;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Rewrites the expressions that round, cast or compare a quotient. */
final class ConsumerRewriter {
  /** These compare a value with the elements of a list. */
  private static final Pattern SEARCH_PATTERN =
      Pattern.compile("contains|(list|array)_(contains|has|has_any|has_all|position|indexof)");

  private static final Pattern INTERVAL_PATTERN =
      Pattern.compile("to_(year|quarter|month|week|day|hour|minute|microsecond)s");

  private final QueryEditor editor;
  private final NameResolver names;
  private final QuotientAnalyzer analyzer;
  private final FractionColumns fractionColumns;
  private final NodeMapper rewriter;

  /** The comparisons that DuckDB or the planner could use as a join's key or range. */
  private final Set<SqlExpression> joinKeys;

  ConsumerRewriter(
      AnalysisContext context,
      QueryEditor editor,
      NameResolver names,
      QuotientAnalyzer analyzer,
      FractionColumns fractionColumns,
      NodeMapper rewriter) {
    this.editor = editor;
    this.names = names;
    this.analyzer = analyzer;
    this.fractionColumns = fractionColumns;
    this.rewriter = rewriter;
    joinKeys = Expressions.toIdentitySet(findJoinKeys(context));
  }

  /** An equality can reach a join from anywhere, as a Boolean column of a subquery. */
  private static Stream<SqlExpression> findJoinKeys(AnalysisContext context) {
    List<JoinedTables> joins = context.findNodes(JoinedTables.class);
    if (joins.isEmpty() && context.findNodes(Subquery.class).isEmpty()) {
      return Stream.empty();
    }
    Stream<Comparison> conditions =
        Stream.concat(
                joins.stream().map(JoinedTables::condition),
                context.findNodes(Select.class).stream().map(Select::where))
            .filter(Objects::nonNull)
            .flatMap(condition -> condition.findNodes(Comparison.class).stream());
    return Stream.concat(
        conditions,
        context.findNodes(Comparison.class).stream()
            .filter(comparison -> comparison.type() == ComparisonType.COMPARE_EQUAL));
  }

  /** Returns the replacement of {@code expression} and all below it, if it consumes a quotient. */
  Optional<SqlExpression> rewriteConsumer(SqlExpression expression) {
    if (expression instanceof Call call) {
      return rewriteCall(call);
    }
    if (expression instanceof Cast cast) {
      return findQuotient(cast.operand()).flatMap(value -> rewriteCast(cast, value));
    }
    if (expression instanceof Subquery subquery && subquery.operand() != null) {
      return rewriteQuantifier(subquery, subquery.operand());
    }
    if (!isComparison(expression)) {
      return Optional.empty();
    }
    List<SqlExpression> operands =
        expression.listChildren().stream().map(SqlExpression.class::cast).toList();
    if (operands.stream().anyMatch(analyzer::isContainer)) {
      throw Refusals.createRefusal("a comparison of rows or lists");
    }
    return analyzer
        .findOperands(names.resolveTerms(operands))
        .map(
            formulas ->
                expression instanceof Comparison comparison && needsOnlySign(comparison)
                    ? compareFormulas(comparison.type(), formulas)
                    : analyzer.replaceOperands(expression, operands, formulas));
  }

  private static boolean isRounding(SqlExpression expression) {
    return expression.isCall(
        "round", "round_even", "roundbankers", "trunc", "floor", "ceil", "ceiling", "fdiv");
  }

  private static boolean isComparison(SqlExpression expression) {
    return expression instanceof Comparison
        || expression instanceof Between
        || expression.isOperation(OperationType.COMPARE_IN)
        || expression.isOperation(OperationType.COMPARE_NOT_IN);
  }

  /** A sign is faster to compute than two fractions, but is no join key and is NULL for a NULL. */
  private boolean needsOnlySign(Comparison comparison) {
    return comparison.type() != ComparisonType.COMPARE_DISTINCT_FROM
        && comparison.type() != ComparisonType.COMPARE_NOT_DISTINCT_FROM
        && !(joinKeys.contains(comparison)
            && Expressions.readsColumn(comparison.left())
            && Expressions.readsColumn(comparison.right()));
  }

  private static SqlExpression compareFormulas(ComparisonType type, List<Formula> operands) {
    return new Comparison(
        type,
        operands
            .get(0)
            .applyOpcode(Opcode.COMPARE, operands.get(1))
            .toCall(FractionFunction.DOUBLE),
        Literal.ofInteger(0));
  }

  private Optional<Formula> findQuotient(SqlExpression expression) {
    return analyzer.findQuotient(names.resolveExpression(expression));
  }

  private Optional<SqlExpression> rewriteCall(Call call) {
    if (SEARCH_PATTERN.matcher(call.getName()).matches()
        && analyzer.hasQuotient(names.resolveExpressions(call.listOperands()))) {
      throw Refusals.createRefusal("a search in a list");
    }
    if (isRounding(call)) {
      return analyzer.analyzeExpression(call).map(value -> value.toCall(FractionFunction.DOUBLE));
    }
    return switch (call.getName()) {
      case "sign" ->
          findQuotient(call.getOperand(0))
              .map(value -> call.withOperand(0, value.toCall(FractionFunction.DOUBLE)));
      case "cast_to_type" ->
          findQuotient(call.getOperand(0))
              .flatMap(
                  value ->
                      convertQuotient(
                          value, names.getTypes().getType(call.getOperand(1)), /* isTry= */ false))
              .map(
                  operand ->
                      call.withOperand(0, operand)
                          .withOperand(1, rewriter.mapChild(call.getOperand(1))));
      case "nullif" ->
          analyzer
              .findOperands(names.resolveTerms(call.listOperands()))
              .filter(operands -> !Expressions.isVolatile(call.getOperand(0)))
              .map(
                  operands ->
                      editor.createExpression(
                          "CASE WHEN $1 THEN NULL ELSE $2 END",
                          compareFormulas(ComparisonType.COMPARE_EQUAL, operands),
                          rewriter.mapChild(call.getOperand(0))));
      default -> Optional.empty();
    };
  }

  /**
   * Returns the expressions that {@code call} consumes as DOUBLE values: the sort keys of a window,
   * and the count of {@code INTERVAL (count) DAY}, which the parser casts and truncates.
   */
  static List<SqlExpression> listDoubleOperands(Call call) {
    if (call.over() != null) {
      return call.over().orderKeys().stream().map(OrderKey::expression).toList();
    }
    return INTERVAL_PATTERN.matcher(call.getName()).matches()
            && call.getOperand(0) instanceof Cast count
            && count.operand() instanceof Call truncation
            && truncation.hasName("trunc")
            && truncation.getOperand(0) instanceof Cast cast
            && cast.type().getName().equals("DOUBLE")
        ? List.of(cast.operand())
        : List.of();
  }

  /**
   * Returns the DOUBLE nearest to {@code expression}, if it is a quotient and DuckDB's can differ.
   */
  Optional<SqlExpression> findNearestDouble(SqlExpression expression) {
    return findQuotient(expression)
        .filter(value -> !value.domain().isRounded())
        .map(value -> value.toCall(FractionFunction.DOUBLE));
  }

  private Optional<SqlExpression> rewriteCast(Cast cast, Formula value) {
    SqlType type = names.getTypes().getType(cast.withOperand(editor.createExpression("NULL")));
    return convertQuotient(value, type, cast.isTry()).map(cast::withOperand);
  }

  /**
   * Returns the operand whose cast to {@code type} is that of the exact {@code value}, unless its
   * DOUBLE suffices.
   */
  private Optional<SqlExpression> convertQuotient(Formula value, SqlType type, boolean isTry) {
    if (type.equals(SqlType.BOOLEAN)) {
      return Optional.of(value.toCall(FractionFunction.DOUBLE));
    }
    return type.containsType(TypeResolver::isExact) && !type.containsType(SqlType::isFloatingPoint)
        ? Optional.of(roundToScale(value, TypeResolver.getScale(type), isTry))
        : Optional.empty();
  }

  /** Returns {@code value} as a HUGEINT, or as a DECIMAL if {@code scale} is positive. */
  SqlExpression roundToScale(Formula value, int scale, boolean isTry) {
    SqlExpression unscaled =
        value
            .applyOpcode(Opcode.MULTIPLY, Constant.ofPowerOfTen(scale))
            .applyOpcode(Opcode.ROUND, Constant.ONE)
            .toCall(isTry ? FractionFunction.TRY_INTEGER : FractionFunction.INTEGER);
    return scale == 0
        ? unscaled
        : editor.createExpression(
            "%s($1 AS DECIMAL(38, 0)) * '%s'::DECIMAL(38, %d)"
                .formatted(
                    isTry ? "TRY_CAST" : "CAST",
                    BigDecimal.valueOf(1, scale).toPlainString(),
                    scale),
            unscaled);
  }

  /**
   * Rewrites IN, ANY or ALL, whose {@code operand} is a row if the subquery has several columns.
   */
  private Optional<SqlExpression> rewriteQuantifier(Subquery subquery, SqlExpression operand) {
    List<OutputColumn> outputs = names.getColumns().listOutputs(subquery.query());
    Call row = Projections.toRow(operand, outputs.size());
    List<SqlExpression> fields = new ArrayList<>();
    List<Formula> formulas = new ArrayList<>();
    Map<Integer, Function<Formula, SqlExpression>> conversions = new HashMap<>();
    for (int index = 0; index < row.arguments().size(); index++) {
      List<Term> terms = new ArrayList<>(outputs.get(index).listTerms());
      terms.add(0, names.resolveTerm(row.getOperand(index)));
      Optional<List<Formula>> operands = analyzer.findOperands(terms);
      if (operands.isPresent()) {
        fields.add(row.getOperand(index));
        formulas.add(operands.get().get(0));
        conversions.put(index, Formula::toFraction);
      }
    }
    if (fields.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new Subquery(
            subquery.kind(),
            fractionColumns.replaceColumns(subquery.query(), conversions),
            Projections.toOperand((Call) analyzer.replaceOperands(row, fields, formulas)),
            subquery.comparison()));
  }
}
