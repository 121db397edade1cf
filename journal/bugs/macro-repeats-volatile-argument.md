# Built-in macros evaluated `random()` twice

**Found by** an independent tester (a model).

**Symptom.** `wavg(100, random())` was not 100. `nullif(floor(random() * 2), 1)` was 1 in a quarter of the rows, and `json_group_array` lost elements that were NULL at random.

**Cause.** DuckDB substitutes a macro's arguments as text, so a repeated parameter is evaluated again.

**Fix.** The rule `macro_arguments` binds the operands of a scalar macro in a `Let`, and gives the JSON aggregates an operand that is never NULL.
No `Let` spans the two sums of `wavg`, and no projection exists above a join, so it collects the pairs with `list` and sums those. That holds each group in
memory, and applies only if the weight is volatile or the value can be NULL at random, which were the wrong cases.

The parser does the same to `CASE floor(random() * 2) WHEN 0 ... WHEN 1 ... END`, which was NULL in a quarter of the rows. `simple_cases` recognizes the copies by their
equal locations, and binds the operand. No later rule edits the body of a `Let`, so branches other than literals and columns are refused.
`UPDATE`, `DELETE` and `MERGE` print their expressions before any rule, which loses the locations, so their parser applies this one to each clause.
A stored macro cannot, because its arguments would enter the body of the `Let` unguarded. So `SimpleCases` marks each such `CASE` in the macro's tree, and the expansion prints it as
`CASE x WHEN ...` again. The rule then sees it as if the statement had it, also if only an argument is volatile.

**Test.** The `macro_arguments` and `simple_cases` cases of `rewrites.txt`, the `choose_variant` and `label_of` cases of `NameScopeTest`, and `AssignmentTest.rowChangeEvaluatesVolatileCaseOperandOnce`. `MacroArgumentGuardTest` compares the rule's names with DuckDB's catalog, so an upgrade cannot add such a macro unseen.
