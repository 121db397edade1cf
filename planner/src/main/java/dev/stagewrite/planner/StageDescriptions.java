package dev.stagewrite.planner;

import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.With;
import java.util.List;
import java.util.Locale;

/** Says in words what a query stage does. */
final class StageDescriptions {
  private StageDescriptions() {}

  /** Returns the main operators of {@code subplan}, in the order in which they run. */
  static String describeStage(Subplan subplan) {
    List<String> steps =
        subplan
            .root()
            .streamOperators()
            .map(operator -> describeOperator(operator, subplan))
            .filter(step -> !step.isEmpty())
            .toList();
    return steps.isEmpty() ? "copy" : String.join(", ", steps);
  }

  private static String describeOperator(Operator operator, Subplan subplan) {
    if (operator instanceof Scan scan) {
      for (Source source : subplan.sources()) {
        if (source instanceof Source.InputScan input
            && source.viewName().equals(scan.sourceName())) {
          KeyDivision division = input.division();
          return "scan "
              + input.input().name()
              + (division == null
                  ? ""
                  : " by "
                      + division.method()
                      + " of "
                      + division.keyColumns().get(input.viewName()));
        }
      }
    } else if (operator instanceof Join join) {
      return (join.isAsOf() ? "asof " : "")
          + join.type().name().toLowerCase(Locale.ROOT).replace('_', ' ')
          + " join";
    } else if (operator instanceof SetOperation operation) {
      return operation.keyword().toLowerCase(Locale.ROOT);
    } else if (operator instanceof Sort sort) {
      return sort.order().isEmpty() ? "limit" : sort.limit() == null ? "sort" : "top-N";
    } else if (operator instanceof OpaqueQuery opaque) {
      return opaque.isRowLocal()
          ? "sample"
          : opaque.tables().isEmpty() ? "constant rows" : "undivided subquery";
    } else if (!(operator instanceof Project
        || operator instanceof Filter
        || operator instanceof With)) {
      return operator.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    }
    return "";
  }
}
