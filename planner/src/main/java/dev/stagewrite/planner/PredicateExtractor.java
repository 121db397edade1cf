package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.InputFilter.Operator;
import dev.stagewrite.parquet.predicate.RowPredicate;
import dev.stagewrite.parquet.predicate.ValueSet;
import dev.stagewrite.parquet.predicate.ValueText;
import dev.stagewrite.planner.scan.Constants;
import dev.stagewrite.sql.syntax.ComparisonType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Between;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Derives a {@link RowPredicate} from the conditions of a scan. They are syntax trees of the SQL
 * that {@code EXPLAIN (SQL)} prints, in which constants are folded and every cast is explicit.
 */
public final class PredicateExtractor {
  private static final Map<ComparisonType, Operator> COMPARISONS =
      Map.of(
          ComparisonType.COMPARE_EQUAL, Operator.EQ,
          ComparisonType.COMPARE_NOT_DISTINCT_FROM, Operator.EQ,
          ComparisonType.COMPARE_LESSTHAN, Operator.LT,
          ComparisonType.COMPARE_LESSTHANOREQUALTO, Operator.LE,
          ComparisonType.COMPARE_GREATERTHAN, Operator.GT,
          ComparisonType.COMPARE_GREATERTHANOREQUALTO, Operator.GE);

  /** Samples every hour of the three days before and after a time. */
  private static final String OFFSETS_SQL =
      "SELECT DISTINCT epoch(timezone(%s, to_timestamp(range)))::BIGINT - range FROM range(%2$s::BIGINT - 259200, %2$s::BIGINT + 259200, 3600)";

  /** About 30,000 years, which is well within the range of DuckDB's timestamps. */
  private static final BigDecimal MAXIMUM_EPOCH_SECONDS = BigDecimal.TEN.pow(12);

  private final Engine engine;
  private final Map<String, Column> columnsByName = new HashMap<>();

  private PredicateExtractor(Engine engine, List<Column> columns) {
    this.engine = engine;
    columns.forEach(column -> columnsByName.put(column.name(), column));
  }

  /**
   * Returns filters that every row satisfies which satisfies all of {@code conditions}.
   *
   * @param engine has the job's time zone
   * @param conditions name the {@code columns} without a table
   */
  public static List<InputFilter> extractFilters(
      Engine engine, List<SqlExpression> conditions, List<Column> columns) {
    PredicateExtractor extractor = new PredicateExtractor(engine, columns);
    return RowPredicate.ofAll(conditions.stream().map(extractor::toPredicate).toList())
        .listConjuncts()
        .stream()
        .map(RowPredicate::toFilter)
        .toList();
  }

  private RowPredicate toPredicate(SqlExpression node) {
    if (node instanceof Between between) {
      return RowPredicate.ofAll(
          List.of(
              compareOperands(between.operand(), Operator.GE, between.lower()),
              compareOperands(between.operand(), Operator.LE, between.upper())));
    } else if (node instanceof Comparison comparison) {
      return convertComparison(comparison);
    } else if (node instanceof Operation operation) {
      return convertOperation(operation);
    }
    return node.isCall("prefix", "starts_with")
        ? toPrefixPredicate((Call) node)
        : RowPredicate.ofTrue();
  }

  private RowPredicate convertComparison(Comparison node) {
    if (node.type() == ComparisonType.COMPARE_NOTEQUAL) {
      return RowPredicate.ofAny(
          List.of(
              compareOperands(node.left(), Operator.LT, node.right()),
              compareOperands(node.left(), Operator.GT, node.right())));
    }
    Operator operator = COMPARISONS.get(node.type());
    return operator == null
        ? RowPredicate.ofTrue()
        : compareOperands(node.left(), operator, node.right());
  }

  private RowPredicate convertOperation(Operation node) {
    List<SqlExpression> operands = node.operands();
    return switch (node.type()) {
      case CONJUNCTION_AND -> RowPredicate.ofAll(operands.stream().map(this::toPredicate).toList());
      case CONJUNCTION_OR -> RowPredicate.ofAny(operands.stream().map(this::toPredicate).toList());
      case COMPARE_IN ->
          compareTerm(operands.get(0), Operator.IN, operands.subList(1, operands.size()));
      case OPERATOR_IS_NOT_NULL -> compareTerm(operands.get(0), Operator.IS_NOT_NULL, List.of());
      // A function may return NULL for another value, as year does for infinity.
      case OPERATOR_IS_NULL ->
          operands.get(0) instanceof ColumnReference
              ? compareTerm(operands.get(0), Operator.IS_NULL, List.of())
              : RowPredicate.ofTrue();
      default -> RowPredicate.ofTrue();
    };
  }

  private RowPredicate compareOperands(SqlExpression left, Operator operator, SqlExpression right) {
    if (Constants.findLiteral(left).isEmpty()) {
      return compareTerm(left, operator, List.of(right));
    }
    Operator mirrored =
        switch (operator) {
          case LT -> Operator.GT;
          case LE -> Operator.GE;
          case GT -> Operator.LT;
          case GE -> Operator.LE;
          default -> operator;
        };
    return compareTerm(right, mirrored, List.of(left));
  }

  private RowPredicate compareTerm(
      SqlExpression node, Operator operator, List<SqlExpression> constants) {
    MonotonicTerm term = findTerm(node).orElse(null);
    if (term == null) {
      return RowPredicate.ofTrue();
    }
    List<Object> values = new ArrayList<>();
    for (SqlExpression constant : constants) {
      Optional<Object> value =
          Constants.findLiteral(constant)
              .filter(text -> Constants.getCastType((Cast) constant).equals(term.type()))
              .map(text -> ValueText.parseValue(term.type(), text));
      if (value.isEmpty()) {
        return RowPredicate.ofTrue();
      }
      values.add(value.get());
    }
    return term.toPredicate(ValueSet.ofComparison(operator, values));
  }

  /** Handles {@code LIKE 'text%'}, which DuckDB has turned into a call. */
  private RowPredicate toPrefixPredicate(Call call) {
    MonotonicTerm term = findTerm(call.getOperand(0)).orElse(null);
    byte[] lower = Constants.findLiteral(call.getOperand(1)).orElse("").getBytes(UTF_8);
    if (term == null || !term.type().equals(SqlType.VARCHAR) || lower.length == 0) {
      return RowPredicate.ofTrue();
    }
    byte[] upper = lower.clone();
    upper[upper.length - 1]++;
    boolean isValidText = upper[upper.length - 1] > 0;
    return term.toPredicate(
        new ValueSet(
            List.of(new ValueSet.Interval(lower, true, isValidText ? upper : null, false)), false));
  }

  private Optional<MonotonicTerm> findTerm(SqlExpression node) {
    if (node instanceof ColumnReference column && column.path().size() == 1) {
      return Optional.ofNullable(columnsByName.get(column.getName())).map(MonotonicTerm::ofColumn);
    }
    MonotonicTerm.OffsetFinder sessionZone = createOffsetFinder("current_setting('TimeZone')");
    if (node instanceof Cast cast) {
      return findTerm(cast.operand())
          .flatMap(term -> term.applyCast(Constants.getCastType(cast), sessionZone));
    }
    if (!(node instanceof Call call) || call.arguments().isEmpty()) {
      return Optional.empty();
    }
    Optional<String> option =
        Constants.findLiteral(call.getOperand(0)).filter(text -> call.arguments().size() == 2);
    return switch (call.getName()) {
      // An engine guard wraps some casts in this call.
      case "least" -> findTerm(call.getOperand(0)).filter(term -> call.arguments().size() == 1);
      case "year" -> findTerm(call.getOperand(0)).flatMap(term -> term.applyYear(sessionZone));
      case "date_trunc", "datetrunc" ->
          option
              .flatMap(MonotonicTerm.CalendarUnit::findUnit)
              .flatMap(
                  unit ->
                      findTerm(call.getOperand(1))
                          .flatMap(term -> term.applyTruncation(unit, sessionZone)));
      case "timezone" ->
          option.flatMap(
              zone ->
                  findTerm(call.getOperand(1))
                      .flatMap(
                          term -> term.applyTimeZone(createOffsetFinder(Sql.quoteLiteral(zone)))));
      default -> Optional.empty();
    };
  }

  /** The offsets come from DuckDB, whose time zone rules may be newer or older than the JDK's. */
  private MonotonicTerm.OffsetFinder createOffsetFinder(String zoneSql) {
    return seconds -> {
      if (seconds.abs().compareTo(MAXIMUM_EPOCH_SECONDS) > 0) {
        throw new DateTimeException("epochSeconds=" + seconds + " is out of range");
      }
      return engine
          .query(OFFSETS_SQL.formatted(zoneSql, seconds.longValue()), row -> row.getLong(1))
          .stream()
          .collect(Collectors.summarizingLong(offset -> offset));
    };
  }
}
