package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.sql.syntax.SqlNode;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A column of a query or VALUES list.
 *
 * @param branches its value in each operand of a set operation, or in each row of VALUES
 * @param recursiveBranches its values in the recursive term, which can depend on this column
 */
record OutputColumn(String name, List<Branch> branches, Supplier<List<Branch>> recursiveBranches) {
  /** A value in the row {@code rowIndex} of a ValueRows, or in a Select, whose only index is 0. */
  record Branch(SqlNode container, int rowIndex, Term term) {}

  OutputColumn(String name, List<Branch> branches) {
    this(name, branches, List::of);
  }

  List<Origin> listOrigins() {
    return listTerms().stream().map(Term::origin).toList();
  }

  List<Term> listTerms() {
    return branches.stream().map(Branch::term).toList();
  }

  OutputColumn addBranches(OutputColumn other) {
    return new OutputColumn(
        name, Stream.concat(branches.stream(), other.branches.stream()).toList());
  }
}
