# The adapter ignored settings of dbt

**Found** by an independent tester (a model).

**Symptom.** `predicates` protected no row, NULL keys were added again despite `enable_truthy_nulls_equals_macro`, and `on_schema_change=fail` accepted other types. `delete+insert` failed on unqualified names, and several cross-database macros gave invalid SQL. By reading, `sql_header`, constraints, the contract of a view or a `job_id` model, and the latter model's `on_schema_change` had no effect.

**Cause.** The materializations were written without going through the settings that dbt's own macros read.

**Fix.** Each of those is obeyed or refused. `column_types.py` stays, because the server rounds a value that a model computes. conda-forge has no `dbt-tests-adapter`, so that suite was not run.

**Cost.** `on_schema_change=fail` plans the model and the table once more.

**Test.** The tests `test_obeys_*` and `test_cross_database_macros`.

**Two more,** from the known issues. `dbt.listagg` with `DISTINCT` and a limit put the keyword into a `FILTER`; it now removes NULLs from the finished list.
`quoting: false` should lower-case a model's name, but that would move the model away from the table that its readers have, so such a name is refused (`test_refuses_unquoted_name_with_capitals`).
