package dev.stagewrite.sql.relation;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Combines {@code branches}, whose columns correspond by position.
 *
 * @param keyword the SQL operator, such as {@code EXCEPT ALL}
 */
public record SetOperation(String keyword, List<Relation> branches, List<String> columns)
    implements Operator {
  /** Returns whether the result is all rows of all branches. */
  public boolean isConcatenation() {
    return keyword.equals("UNION ALL");
  }

  @Override
  public List<String> listColumns() {
    return columns;
  }

  @Override
  public List<Operator> listInputs() {
    return branches.stream().map(Relation::operator).toList();
  }

  @Override
  public Operator mapInputs(UnaryOperator<Operator> mapper) {
    return new SetOperation(
        keyword, branches.stream().map(branch -> branch.mapOperator(mapper)).toList(), columns);
  }
}
