package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Range;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * What release 0.2.0 stored of a query, in place of a {@link QueryDigest}. It omits literals,
 * seeds, function bodies, generated names and ids, and the order and number of operators, since all
 * of these differ between true retries.
 *
 * @param features the tables, operators and functions that the query uses
 * @param locations for each file source, the longest path that holds all of its paths
 */
record QuerySignature(List<String> features, List<String> locations) {
  /** Operators that only name or distribute rows. */
  static final Set<String> IGNORED_OPERATORS =
      Set.of(
          "SubqueryAlias",
          "View",
          "ResolvedHint",
          "Repartition",
          "RepartitionByExpression",
          "RebalancePartitions");

  /** Expressions that the analyzer adds depending on the types of literals and source columns. */
  private static final Set<String> IGNORED_EXPRESSIONS = Set.of("Alias", "Cast", "Literal");

  static QuerySignature of(LogicalPlan analyzedPlan) {
    List<LogicalPlan> operators =
        PlanNodes.listOperators(analyzedPlan)
            .filter(operator -> !IGNORED_OPERATORS.contains(operator.nodeName()))
            .toList();
    Map<ExprId, String> sourceColumns = new HashMap<>();
    operators.stream()
        .filter(
            operator ->
                operator instanceof LogicalRelation || operator instanceof DataSourceV2Relation)
        .flatMap(operator -> asJava(operator.output()).stream())
        .forEach(column -> sourceColumns.put(column.exprId(), column.name()));
    Set<String> features = new TreeSet<>();
    Set<String> locations = new TreeSet<>();
    for (LogicalPlan operator : operators) {
      if (!(operator instanceof Project)) {
        features.add(describeOperator(operator));
      }
      for (Expression expression : PlanNodes.listExpressions(operator).toList()) {
        if (expression instanceof AttributeReference column) {
          // A projection of * changes with the source's columns.
          if (!(operator instanceof Project) && sourceColumns.containsKey(column.exprId())) {
            features.add(operator.nodeName() + " on " + sourceColumns.get(column.exprId()));
          }
        } else if (!IGNORED_EXPRESSIONS.contains(expression.nodeName())) {
          features.add(operator.nodeName() + " with " + expression.nodeName());
        }
      }
      if (operator instanceof LogicalRelation scan
          && scan.catalogTable().isEmpty()
          && scan.relation() instanceof HadoopFsRelation files) {
        asJava(files.location().rootPaths()).stream()
            .map(path -> path + "/")
            .reduce(QuerySignature::findCommonDirectory)
            .ifPresent(locations::add);
      }
    }
    return new QuerySignature(List.copyOf(features), List.copyOf(locations));
  }

  private static String describeOperator(LogicalPlan operator) {
    if (operator instanceof Range range) {
      return "Range(" + range.start() + ", " + range.end() + ", " + range.step() + ")";
    }
    if (operator instanceof LogicalRelation scan && scan.catalogTable().isDefined()) {
      return "Table " + scan.catalogTable().get().qualifiedName();
    }
    // The name of a table that is loaded by path may be that of its current metadata file.
    if (operator instanceof DataSourceV2Relation scan
        && scan.identifier().isDefined()
        && !scan.name().contains("/")) {
      return "Table " + scan.name();
    }
    return operator.nodeName();
  }

  private static String findCommonDirectory(String left, String right) {
    String directory = left;
    while (!right.startsWith(directory)) {
      directory = directory.substring(0, directory.lastIndexOf('/', directory.length() - 2) + 1);
    }
    return directory;
  }

  /** Returns what only one of the two queries has; empty if either may be a retry of the other. */
  List<String> listDifferences(QuerySignature other) {
    return Stream.concat(listAdditions(other), other.listAdditions(this)).toList();
  }

  private Stream<String> listAdditions(QuerySignature other) {
    return Stream.concat(
        features.stream().filter(feature -> !other.features.contains(feature)),
        locations.stream().filter(location -> !overlapsAny(location, other.locations)));
  }

  /** A glob that matches more files in a retry has a shorter common path. */
  private static boolean overlapsAny(String location, Collection<String> others) {
    return others.stream()
        .anyMatch(other -> other.startsWith(location) || location.startsWith(other));
  }
}
