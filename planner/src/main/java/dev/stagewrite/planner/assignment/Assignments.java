package dev.stagewrite.planner.assignment;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The values that a statement writes to the columns of its table.
 *
 * @param withClause the CTEs that {@code values} can read; may be empty
 * @param conditions the statement's other expressions
 * @param fromClause the tables that {@code values} can read, with FROM; may be empty
 */
public record Assignments(
    String withClause, List<Assignment> values, List<String> conditions, String fromClause) {
  /** A long VALUES list is bound in parts of this many values. */
  private static final int MAXIMUM_QUERY_WIDTH = 2000;

  /** The SQL of a value, and the column that gets it. */
  public record Assignment(String value, Column column) {
    /** Returns the conversion of a value that is known to be computed, and not to be nested. */
    public String formatCast() {
      return ValueConversion.formatCast(value, column.type());
    }
  }

  public Assignments withValues(List<Assignment> newValues) {
    return new Assignments(withClause, newValues, conditions, fromClause);
  }

  /** Returns a query whose first columns are {@link #values}. */
  String formatQuery() {
    return Stream.of(values.stream().map(Assignment::value), conditions.stream(), Stream.of("1"))
        .flatMap(items -> items)
        .collect(Collectors.joining(", ", withClause + " SELECT ", " " + fromClause));
  }

  /**
   * Returns the SQL of each value in the type of its column. A value that the statement passes on
   * from an input or a table arrives equal, or the job fails. Refuses a struct with a field that
   * its column lacks.
   *
   * @param context has the statement's inputs as tables
   */
  public Map<Assignment, String> convertValues(AnalysisContext context) {
    Map<Assignment, String> converted = new HashMap<>();
    if (values.isEmpty()) {
      return converted;
    }
    if (values.size() > MAXIMUM_QUERY_WIDTH) {
      int middle = values.size() / 2;
      converted.putAll(withValues(values.subList(0, middle)).convertValues(context));
      converted.putAll(withValues(values.subList(middle, values.size())).convertValues(context));
      return converted;
    }
    AnalysisContext query = bindQuery(context.withSql(formatQuery()));
    OriginTracer tracer = new OriginTracer(query);
    List<Column> results = context.getEngine().describeQuery(Sql.formatSubquery(query.getSql()));
    for (int index = 0; index < values.size(); index++) {
      Assignment assignment = values.get(index);
      converted.put(
          assignment,
          new ValueConversion(
                  assignment.column(), tracer.getResultOrigins(index), query.getInputs())
              .formatValue(assignment.value(), results.get(index).type()));
    }
    return converted;
  }

  /** Returns {@code query} before any rule, unless only a rule makes it bind. */
  static AnalysisContext bindQuery(AnalysisContext query) {
    return query.getPlan().isValid() ? query : RewritePipeline.rewriteQuery(query);
  }
}
