package dev.stagewrite.planner;

import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SqlPrinter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The operators of a stage's query, and the quoted names of its result. */
record StageQuery(Relation relation, List<String> names) {
  String formatSql() {
    return SqlPrinter.formatRelation(relation, names);
  }

  /** Returns a query of all columns of {@code root}, under their own names. */
  static StageQuery of(Operator root) {
    return new StageQuery(new Relation(root, root.listColumns(), List.of()), root.listColumns());
  }

  /** Returns for the SQL of each of {@code queries} that of its replacement. */
  static Map<String, String> listReplacements(
      List<StageQuery> queries,
      UnaryOperator<StageQuery> replacer,
      Function<StageQuery, String> printer) {
    Map<String, String> replacements = new TreeMap<>();
    queries.forEach(
        query -> replacements.put(printer.apply(query), printer.apply(replacer.apply(query))));
    return replacements;
  }

  StageQuery replaceOperator(Operator original, Operator replacement) {
    return new StageQuery(
        relation.mapOperator(root -> HotKeyPlanner.replaceOperator(root, original, replacement)),
        names);
  }
}
