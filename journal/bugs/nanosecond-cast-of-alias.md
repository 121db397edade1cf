# A cast of an aliased cast converted an instant twice

Found by an independent tester (a model), on the fixes of nanosecond casts. With `z::DATE AS d`, a filter on `d::VARCHAR` lost every row,
and with `z::TIMESTAMP AS t`, `t::TIMESTAMP_S` applied the offset twice. No release had this.

`TruncatingCasts` finds a cast's bound form by its location. A bound cast also takes the location of a reference to its alias, or of an
enclosing expression that the binder removes, so the outer cast got the types of the inner one. The types now come from a copy of the query
in which every operand of a cast is a call. A query whose copy does not bind is refused. Cost: one more binding of a query with such a cast.

Test: `NanosecondTest.convertsAnInstantOnceIfItsCastIsCastAgain`.
