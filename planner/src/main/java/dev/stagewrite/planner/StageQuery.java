package dev.stagewrite.planner;

import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SqlPrinter;
import java.util.List;

/** The operators of a stage's query, and the quoted names of its result. */
record StageQuery(Relation relation, List<String> names) {
  String formatSql() {
    return SqlPrinter.formatRelation(relation, names);
  }
}
