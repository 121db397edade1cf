# Rewrite rules changed the meaning of names and stars

- **Found by:** an independent tester (a model).
- **Symptom:** `HAVING band < 2` filtered by a sum with the alias of the banded column. A field `list.price` split the groups of `price`, and
  disabled the guard of `DISTINCT ON`. A second `COLUMNS` filter tested the columns of the first. `DISTINCT` with `unnest` sorted by another column, or
  was refused. `COLUMNS` and `NATURAL JOIN` saw generated columns, a lambda captured an expanded column, and `* REPLACE` over a join shifted the
  columns.
- **Cause:** Rules copied unqualified names to other clauses, compared expressions by the ends of their names, and expanded stars unlike DuckDB.
- **Fix:** `NameQualifier` gives each table a unique alias, qualifies each column and writes out each star, before these rules. DuckDB must bind the
  result to a plan of the same structure, or else no rule may add a column or move a name. `ColumnsExpander` and three refusals are deleted. Reading
  the resolution from the bound plan was rejected: the plan has column indexes, but no table names, and no locations for repeated keys. So
  `NameResolver` still proposes each meaning, and the binder checks it. Cost: a query that needs a rule, or has `COLUMNS`, is printed, parsed and bound once more, and its first rule runs twice. Other queries keep their text.
- **Test:** `CollidingNameTest`; the last cases of `exact_arithmetic.sql`; `rewrites.txt`.
