# A macro hid a full refresh from a dbt append

- **Found by:** the author of [the fix for ancestors](dbt-full-refresh-through-ancestor.md), by reading.
- **Symptom:** An upstream model read all days because a macro tested `flags.FULL_REFRESH`. The next `job_id` append added its day again. So did a model that tested `invocation_args_dict`.
- **Cause:** Only the ancestors' own text was searched, and only for `flags` and `should_full_refresh`.
- **Fix:** The search includes the name of each macro that leads to such a test, also through `adapter.dispatch`. The model's own text is also rendered without the argument.
- **Options:** dbt's `depends_on.macros` omits calls under `execute`. Including dbt's own macros would refuse every model behind an incremental one, through `is_incremental`.
- **Limit:** A macro's name that is computed at run time is not found.
- **Test:** `test_full_refresh_through_a_macro_is_no_single_job`.
