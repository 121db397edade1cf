# A computed subscript on JSON rounded numbers

- **Found by:** a developer, while comparing [another fix](lambda-guard-hides-keys-and-aliases.md) with the earlier build.
- **Symptom:** `document[key]` and `document.prices[index]` returned `1.5` for `1.50`, and rounded a long number to a `DOUBLE`, unless the subscript was a literal.
- **Cause:** The guard took the path from the constant to which DuckDB converts a literal subscript, and skipped the lookup if there was none.
- **Fix:** It then uses the subscript itself, as DuckDB does.
- **Second fix:** A tester (a model) found that `doc.orders[0].prices[0]` rounded too, because the plan does not locate a dot between two subscripts. The guard now takes it from the outer lookup's operand.
  A computed constant in a lambda, as in `x[lower('FEE')]`, was folded to a path that did not start the guard.
- **Test:** The `j[key]` and `j['o'].l[0]` cases of `JsonNumberGuardTest.returnsTextOfNumber`.
