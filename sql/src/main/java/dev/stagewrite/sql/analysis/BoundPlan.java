package dev.stagewrite.sql.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.JsonObject;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.syntax.SqlError;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The logical plan of a query, or the error for which it has none and so no nodes. */
public final class BoundPlan {
  private final @Nullable SqlError error;
  private final List<BoundOperator> operators;
  private final List<BoundExpression> expressions;

  private BoundPlan(JsonNode result) {
    error = SqlError.find(result).orElse(null);
    BoundOperator root =
        error == null
            ? JsonObject.convertObject(result.path("plans").path(0), BoundPlanReader::readOperator)
            : null;
    operators = root == null ? List.of() : List.copyOf(root.findNodes(BoundOperator.class));
    expressions = root == null ? List.of() : List.copyOf(root.findNodes(BoundExpression.class));
  }

  /** Returns the unoptimized plan of {@code sql}, whose tables must exist in {@code engine}. */
  public static BoundPlan bindSql(Engine engine, String sql) {
    return new BoundPlan(serializePlan(engine, sql, false));
  }

  /** Returns the plan of {@code sql} after the current optimizers of {@code engine}. */
  public static BoundPlan optimizeSql(Engine engine, String sql) {
    return new BoundPlan(serializePlan(engine, sql, true));
  }

  /** Returns the error for which a statement of any kind does not bind, if it has one. */
  public static Optional<SqlError> findBindingError(Engine engine, String sql) {
    return SqlError.find(serializePlan(engine, sql, false))
        .filter(found -> AnalysisContext.BINDING_ERROR_TYPES.contains(found.type()));
  }

  private static JsonNode serializePlan(Engine engine, String sql, boolean isOptimized) {
    String call =
        "SELECT json_serialize_plan(%s, skip_null := true, skip_empty := true, optimize := %s)::VARCHAR"
            .formatted(Sql.quoteLiteral(sql), isOptimized);
    return JsonObject.parseText(engine.query(call, row -> row.getString(1)).get(0));
  }

  public boolean isValid() {
    return error == null;
  }

  public Optional<SqlError> findError() {
    return Optional.ofNullable(error);
  }

  /** Returns the operator that computes the result, or throws the plan's error. */
  public BoundOperator getRoot() {
    requireValid();
    return operators.get(operators.size() - 1);
  }

  /** Throws the plan's error, if it has one. */
  public void requireValid() {
    if (error != null) {
      throw error.toException();
    }
  }

  /** Returns all operators, each after its inputs. */
  public List<BoundOperator> getOperators() {
    return operators;
  }

  /** Returns all expressions, each after its operands. */
  public List<BoundExpression> getExpressions() {
    return expressions;
  }

  public List<BoundExpression> findExpressions(Predicate<BoundExpression> filter) {
    return expressions.stream().filter(filter).toList();
  }

  public boolean hasExpression(Predicate<BoundExpression> filter) {
    return expressions.stream().anyMatch(filter);
  }

  public boolean hasOperator(Predicate<BoundOperator> filter) {
    return operators.stream().anyMatch(filter);
  }

  public List<BoundOperator.TableScan> listScans() {
    return operators.stream()
        .map(BoundOperator::detail)
        .filter(BoundOperator.TableScan.class::isInstance)
        .map(BoundOperator.TableScan.class::cast)
        .toList();
  }

  /** Returns the scans of the distinct outer values of correlated subqueries. */
  public List<BoundOperator.CteScan> listOuterKeyScans() {
    return operators.stream()
        .filter(operator -> operator.scansCteColumn("__duckdb_delim_scan"))
        .map(operator -> (BoundOperator.CteScan) operator.detail())
        .toList();
  }

  /** Returns the node kinds and column indexes, which no spelling of a name changes. */
  public List<Object> listStructure() {
    return operators.isEmpty() ? List.of() : describeNode(getRoot());
  }

  private static List<Object> describeNode(BoundNode node) {
    List<Object> structure = new ArrayList<>();
    if (node instanceof BoundOperator operator) {
      structure.add(
          operator.detail() instanceof BoundOperator.TableScan scan
              ? scan.columnIndexes()
              : operator.kind());
      if (operator.hasKind(BoundOperator.Kind.LOGICAL_FILTER)) {
        return List.of(
            describeNode(operator.inputs().get(0)), countConjuncts(operator.expressions()));
      }
    } else if (node instanceof BoundExpression expression) {
      if (expression.isConstruct("CONJUNCTION_AND")) {
        return List.of(countConjuncts(expression.operands()));
      }
      structure.add(
          expression.form() instanceof BoundExpression.Reference reference
              ? reference.index()
              : expression.form().getClass());
      structure.add(expression.type().id());
    }
    for (BoundNode child : node.listChildren()) {
      structure.add(describeNode(child));
    }
    return structure;
  }

  /** The order of conditions depends on how their ANDs are nested, which printing does not keep. */
  private static Map<Object, Integer> countConjuncts(List<BoundExpression> conditions) {
    Map<Object, Integer> counts = new HashMap<>();
    for (BoundExpression condition : conditions) {
      (condition.isConstruct("CONJUNCTION_AND")
              ? countConjuncts(condition.operands())
              : Map.<Object, Integer>of(describeNode(condition), 1))
          .forEach((conjunct, count) -> counts.merge(conjunct, count, Integer::sum));
    }
    return counts;
  }
}
