package dev.stagewrite.sql.arithmetic;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.fraction.Opcode;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.arithmetic.Formula.Constant;
import dev.stagewrite.sql.arithmetic.Formula.Domain;
import dev.stagewrite.sql.arithmetic.Formula.Operand;
import dev.stagewrite.sql.arithmetic.Origin.Computed;
import dev.stagewrite.sql.arithmetic.Origin.Exported;
import dev.stagewrite.sql.arithmetic.Origin.Merged;
import dev.stagewrite.sql.arithmetic.Origin.Opaque;
import dev.stagewrite.sql.arithmetic.Origin.TableRow;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlNode;
import java.math.BigDecimal;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Finds the formulas of quotients. A quotient is a value that DuckDB computes as a DOUBLE although
 * all its inputs are integers or decimals.
 */
final class QuotientAnalyzer {
  /** Matches the functions other than {@code /} that can return a DOUBLE for exact arguments. */
  static final String SOURCE_FUNCTIONS =
      "//|%|divide|mod|fdiv|fmod|floor|ceil|ceiling|avg|mean|favg|fsum|kahan_sum|sumkahan|wavg|weighted_avg|list_avg|median|list_median|"
          + ValueAggregate.LIST_FUNCTIONS;

  private static final Pattern SOURCE_PATTERN = Pattern.compile("/|" + SOURCE_FUNCTIONS);

  /** Matches the calls whose formulas evaluate each operand once. */
  private static final Pattern SINGLE_USE_PATTERN =
      Pattern.compile(
          "//|divide|%|mod|round|round_even|roundbankers|trunc|floor|ceil|ceiling|nullif|fdiv");

  /** DuckDB reads a literal with an exponent as a DOUBLE. */
  private static final Pattern NUMBER_PATTERN = Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)");

  private static final String CONTAINERS =
      "a list, struct, lambda, PIVOT or alias of an outer query";

  private final AnalysisContext context;
  private final NameResolver names;
  private final TypeResolver types;
  private final FractionColumns fractionColumns;
  private final NodeMapper rewriter;
  private final IdentityHashMap<Origin, Optional<Formula>> quotients = new IdentityHashMap<>();

  /** {@code rewriter} rewrites the parts of the query that a formula copies. */
  QuotientAnalyzer(
      AnalysisContext context,
      NameResolver names,
      FractionColumns fractionColumns,
      NodeMapper rewriter) {
    this.context = context;
    this.names = names;
    this.types = names.getTypes();
    this.fractionColumns = fractionColumns;
    this.rewriter = rewriter;
  }

  /** Returns the formula of {@code origin} if it is a quotient, or a container of one. */
  Optional<Formula> findQuotient(Origin origin) {
    if (!quotients.containsKey(origin)) {
      quotients.put(
          origin, analyzeOrigin(origin).flatMap(formula -> readGroupKey(origin, formula)));
    }
    return requireNonNull(quotients.get(origin));
  }

  /** The operands of a GROUP BY key cannot be read after grouping, so its fraction is a key too. */
  private Optional<Formula> readGroupKey(Origin origin, Formula formula) {
    NameResolver.GroupKey key = names.findGroupKey(origin).orElse(null);
    if (key == null) {
      return Optional.of(formula);
    }
    return isVolatile(origin)
        ? Optional.empty()
        : Optional.of(
            new Operand(
                () -> fractionColumns.addGroupKey(key, formula.toFraction()),
                true,
                formula.domain()));
  }

  /** A second evaluation of such a value would give another one, so a formula cannot repeat it. */
  private static boolean isVolatile(Origin origin) {
    return origin instanceof Computed computed && Expressions.isVolatile(computed.expression());
  }

  /** Returns the formula of {@code term} unless it has a floating-point input or is no number. */
  Optional<Formula> findFormula(Term term) {
    return findQuotient(term.origin()).or(() -> findExactOperand(term));
  }

  /** Returns the formulas of {@code terms} if each has one, and one is a quotient. */
  Optional<List<Formula>> findOperands(List<Term> terms) {
    return hasQuotient(terms.stream().map(Term::origin).toList())
        ? findFormulas(terms)
        : Optional.empty();
  }

  boolean hasQuotient(List<Origin> origins) {
    return origins.stream().anyMatch(origin -> findQuotient(origin).isPresent());
  }

  private Optional<List<Formula>> findFormulas(List<Term> terms) {
    List<Formula> formulas =
        terms.stream()
            .map(this::findFormula)
            .takeWhile(Optional::isPresent)
            .map(Optional::orElseThrow)
            .toList();
    return formulas.size() == terms.size() ? Optional.of(formulas) : Optional.empty();
  }

  private Optional<Formula> findExactOperand(Term term) {
    if (term.origin() instanceof Computed computed
        && computed.expression() instanceof Literal literal) {
      String text = literal.text().replace("_", "").strip();
      if (NUMBER_PATTERN.matcher(text).matches()) {
        return Optional.of(new Constant(new BigDecimal(text)));
      }
    }
    SqlType type = types.getType(term.origin());
    if (type.equals(SqlType.NULL)) {
      return Optional.of(
          Operand.ofScale(0, () -> new QueryEditor(context).createExpression("NULL::INTEGER")));
    }
    return TypeResolver.isExact(type)
        ? Optional.of(
            Operand.ofScale(
                TypeResolver.getScale(type), () -> rewriter.mapChild(term.requireExpression())))
        : Optional.empty();
  }

  private Optional<Formula> analyzeOrigin(Origin origin) {
    if (origin instanceof Computed computed) {
      return analyzeExpression(computed.expression());
    }
    if (origin instanceof Exported exported) {
      return findDomain(exported.column())
          .map(domain -> fractionColumns.readColumn(exported, domain));
    }
    if (origin instanceof Merged merged) {
      return findOperands(List.of(merged.left(), merged.right()))
          .map(
              sides ->
                  new Operand(
                      () ->
                          new Operation(
                              OperationType.OPERATOR_COALESCE,
                              sides.stream().map(Formula::toFraction).toList()),
                      true,
                      Domain.ofAny(sides)));
    }
    List<Origin> inputs =
        origin instanceof TableRow row
            ? row.columns().stream().map(NamedColumn::origin).toList()
            : ((Opaque) origin).inputs();
    return hasQuotient(inputs) ? findContainer(types.getType(origin)) : Optional.empty();
  }

  private static Optional<Formula> findContainer(SqlType type) {
    // The type of row(...) has no children, only its text.
    return type.toString().contains("DOUBLE")
        ? Optional.of(Formula.ofUnsupported(CONTAINERS))
        : Optional.empty();
  }

  /** Returns whether {@code call} can be a quotient although no argument is one. */
  static boolean isSource(Call call) {
    return SOURCE_PATTERN.matcher(call.getName()).matches() || addsString(call);
  }

  /** DuckDB adds a DECIMAL and a string literal, such as a parameter, as DOUBLE values. */
  static boolean addsString(Call call) {
    return call.hasName("+", "-")
        && call.listOperands().stream()
            .flatMap(operand -> operand.findLiteral(Literal.Kind.STRING).stream())
            .anyMatch(text -> NUMBER_PATTERN.matcher(text.strip()).matches());
  }

  private static boolean isDouble(SqlType type) {
    return type.getKind() == SqlType.Kind.DOUBLE;
  }

  /** Returns the domain of {@code column} if it is a quotient. */
  private Optional<Domain> findDomain(OutputColumn column) {

    return findOperands(column.listTerms())
        .filter(formulas -> column.listOrigins().stream().noneMatch(QuotientAnalyzer::isVolatile))
        .map(
            formulas ->
                column.recursiveBranches().get().isEmpty()
                    ? Domain.ofAny(formulas)
                    : Domain.UNKNOWN);
  }

  /**
   * Returns the formula that computes {@code expression} from its operands, if it is a quotient.
   */
  Optional<Formula> analyzeExpression(SqlExpression expression) {
    if (expression instanceof Subquery subquery && subquery.kind() == Subquery.Kind.SCALAR) {
      return findDomain(names.getColumns().listOutputs(subquery.query()).get(0))
          .map(
              domain ->
                  new Operand(
                      () ->
                          new Subquery(
                              subquery.kind(),
                              fractionColumns.replaceColumns(
                                  subquery.query(), Map.of(0, Formula::toFraction)),
                              null,
                              null),
                      true,
                      domain));
    }
    List<SqlExpression> candidates = Selections.listCandidates(expression);
    if (!candidates.isEmpty()) {
      return analyzeSelection(expression, candidates);
    }
    if (expression instanceof Call call) {
      return analyzeCall(call);
    }
    if (expression instanceof Lambda lambda) {
      return findQuotient(names.resolveExpression(lambda.body()));
    }
    return expression instanceof Operation operation
        ? analyzeOtherOperation(operation, operation.operands())
        : Optional.empty();
  }

  private Optional<Formula> analyzeSelection(
      SqlExpression expression, List<SqlExpression> candidates) {
    List<Origin> origins = names.resolveExpressions(candidates);
    if (hasQuotient(origins) && !isDouble(types.getType(expression))) {
      return findContainer(types.getType(expression));
    }
    return findOperands(names.resolveTerms(candidates))
        .map(formulas -> selectFraction(expression, candidates, formulas));
  }

  /** Returns {@code expression} over the fractions of its children {@code candidates}. */
  private Formula selectFraction(
      SqlExpression expression, List<SqlExpression> candidates, List<Formula> formulas) {
    return new Operand(
        () -> replaceOperands(expression, candidates, formulas), true, Domain.ofAny(formulas));
  }

  /**
   * Rewrites {@code parent}, with the fractions of {@code formulas} for its children {@code
   * operands}.
   */
  SqlExpression replaceOperands(
      SqlExpression parent, List<SqlExpression> operands, List<Formula> formulas) {
    IdentityHashMap<SqlNode, Formula> replacements = new IdentityHashMap<>();
    for (int index = 0; index < operands.size(); index++) {
      replacements.put(operands.get(index), formulas.get(index));
    }
    return parent.mapChildren(
        child ->
            replacements.containsKey(child)
                ? replacements.get(child).toFraction()
                : rewriter.mapNode(child));
  }

  private Optional<Formula> analyzeCall(Call call) {
    List<SqlExpression> operands = call.listOperands();
    if (!isInexactSource(call) && !hasQuotient(names.resolveExpressions(operands))) {
      return Optional.empty();
    }
    return switch (call.getName()) {
      case "+", "add" -> analyzeOperator(call, Opcode.ADD);
      case "-", "subtract" -> analyzeOperator(call, Opcode.SUBTRACT);
      case "*", "multiply" -> analyzeOperator(call, Opcode.MULTIPLY);
      case "/" -> analyzeOperator(call, Opcode.DIVIDE);
      case "abs", "@" -> analyzeOperator(call, Opcode.ABSOLUTE_DIFFERENCE);
      default ->
          isDouble(types.getType(call))
              ? analyzeNumericCall(call)
              : analyzeOtherOperation(call, operands);
    };
  }

  private boolean isInexactSource(Call call) {
    return call.hasName("/") || (isSource(call) && isDouble(types.getType(call)));
  }

  private Optional<Formula> analyzeNumericCall(Call call) {
    if (!SINGLE_USE_PATTERN.matcher(call.getName()).matches() && Expressions.isVolatile(call)) {
      return Optional.empty();
    }
    return switch (call.getName()) {
      case "//", "divide" -> analyzeOperator(call, Opcode.STRICT_DIVIDE);
      case "%", "mod" -> analyzeOperator(call, Opcode.REMAINDER);
      case "round" -> analyzeRounding(call, Opcode.ROUND);
      case "round_even", "roundbankers" -> analyzeRounding(call, Opcode.ROUND_EVEN);
      case "trunc" -> analyzeRounding(call, Opcode.TRUNCATE);
      case "floor" -> analyzeRounding(call, Opcode.FLOOR);
      case "ceil", "ceiling" -> analyzeRounding(call, Opcode.CEILING);
      case "sum", "fsum", "kahan_sum", "sumkahan" -> analyzeSum(call, /* isAverage= */ false);
      case "avg", "mean", "favg" -> analyzeSum(call, /* isAverage= */ true);
      case "median" -> analyzeMedian(call);
      case "nullif" ->
          findOperands(names.resolveTerms(call.listOperands()))
              .map(formulas -> selectFraction(call, call.listOperands(), formulas));
      case "fdiv" -> analyzeDefinition("floor($1 / $2)", call);
      case "fmod" -> analyzeDefinition("$1 - $2 * floor($1 / $2)", call);
      case "wavg", "weighted_avg" ->
          analyzeDefinition(
              "sum($1 * $2) / sum(CASE WHEN $1 IS NOT NULL THEN $2 ELSE 0 END)", call);
      default ->
          ValueAggregate.find(call)
              .flatMap(this::findListDefinition)
              .map(this::analyzeExpression)
              .orElseGet(() -> analyzeOtherOperation(call, call.listOperands()));
    };
  }

  private Optional<SqlExpression> findListDefinition(ValueAggregate aggregate) {
    QueryEditor editor = new QueryEditor(context);
    return switch (aggregate.name()) {
      case "avg", "mean", "favg" ->
          Optional.of(editor.createExpression("list_sum($1) / list_count($1)", aggregate.values()));
      case "median" -> Optional.of(aggregate.createMedian(editor, "$1 / 2 + $2 / 2"));
      default -> Optional.empty();
    };
  }

  private Optional<Formula> analyzeDefinition(String template, Call call) {
    return analyzeExpression(
        new QueryEditor(context)
            .createExpression(template, call.listOperands().toArray(SqlExpression[]::new)));
  }

  /** A call with one argument has 0 as its left operand. */
  private Optional<Formula> analyzeOperator(Call call, Opcode opcode) {
    return findFormulas(names.resolveTerms(call.listOperands()))
        .map(
            operands ->
                (operands.size() == 1 ? Constant.ZERO : operands.get(0))
                    .applyOpcode(opcode, operands.get(operands.size() - 1)));
  }

  private Optional<Formula> analyzeRounding(Call call, Opcode opcode) {
    return findFormula(names.resolveTerm(call.getOperand(0)))
        .map(
            value ->
                value.applyOpcode(
                    opcode,
                    call.arguments().size() == 1 ? Constant.ONE : createUnit(call.getOperand(1))));
  }

  /** Returns 10 to the power of {@code -scale}. */
  private Formula createUnit(SqlExpression scale) {
    Optional<String> literal =
        scale.findLiteral(Literal.Kind.INTEGER).filter(text -> text.matches("-?\\d\\d?"));
    return literal.isPresent()
        ? Constant.ofPowerOfTen(-Integer.parseInt(literal.get()))
        : Constant.ONE.applyOpcode(
            Opcode.MOVE_POINT_LEFT,
            Operand.ofScale(
                0,
                () ->
                    new QueryEditor(context)
                        .createExpression("$1::INTEGER", rewriter.mapChild(scale))));
  }

  private Optional<Formula> analyzeSum(Call call, boolean isAverage) {
    SumFormulas sums = new SumFormulas(call, rewriter);
    Origin term = names.resolveExpression(call.getOperand(0));
    // DuckDB sums a UHUGEINT as a DOUBLE.
    return findFormula(names.resolveTerm(call.getOperand(0)))
        .map(
            formula ->
                findQuotient(term).isPresent()
                        || types.getType(term).getKind() == SqlType.Kind.UHUGEINT
                    ? sums.sumFormula(formula, isAverage)
                    : sums.sumOperand(
                        call.getOperand(0), TypeResolver.getScale(types.getType(term)), isAverage));
  }

  private Optional<Formula> analyzeMedian(Call call) {
    return findFormula(names.resolveTerm(call.getOperand(0)))
        .map(
            value ->
                selectQuantile(call, value, "0.5")
                    .applyOpcode(Opcode.ADD, selectQuantile(call, value, "-0.5"))
                    .applyOpcode(Opcode.DIVIDE, new Constant(BigDecimal.valueOf(2))));
  }

  /** A negative {@code fraction} counts from the greatest value. */
  private Formula selectQuantile(Call median, Formula value, String fraction) {
    Call quantile =
        median
            .withName("quantile_disc")
            .withArguments(
                List.of(
                    median.arguments().get(0),
                    new Item(new Literal(Literal.Kind.NUMERIC, fraction))));
    return value instanceof Operand operand && !operand.isEncoded()
        ? new Operand(() -> rewriter.replaceChildren(quantile), false, value.domain())
        : selectFraction(quantile, median.listOperands(), List.of(value));
  }

  /**
   * Any other function from numbers to a number, such as {@code sqrt}, is a floating-point input.
   * One that builds or reads a container can pass a quotient on, but only as a DOUBLE.
   */
  private Optional<Formula> analyzeOtherOperation(
      SqlExpression expression, List<SqlExpression> operands) {
    if (!hasQuotient(names.resolveExpressions(operands))) {
      return Optional.empty();
    }
    SqlType type = types.getType(expression);
    return isDouble(type) && operands.stream().noneMatch(this::isContainer)
        ? Optional.empty()
        : findContainer(type);
  }

  /** Returns whether {@code expression} is a lambda or nested value that has a quotient. */
  boolean isContainer(SqlExpression expression) {
    return findQuotient(names.resolveExpression(expression)).isPresent()
        && (expression instanceof Lambda || !isDouble(types.getType(expression)));
  }
}
