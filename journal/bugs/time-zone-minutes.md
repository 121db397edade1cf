# The time zone UTC+05:30 lost its minutes

- **Found by:** An independent tester (a model), working on the engine.
- **Symptom:** `--time-zone UTC+05:30` billed 30 minutes of 1 February in January. So did `AT TIME ZONE` and a cast of text with that
  suffix.
- **Cause:** DuckDB maps `UTC+hh:mm` to a zone of whole hours. It reads `GMT+hh:mm` correctly.
- **Fix:** `Engine` sets the session to the `GMT` name. `TypedGuards` makes the same replacement in zone arguments, in text that is
  cast to `TIMESTAMPTZ`, and for `strptime` with `%Z`.
- **Test:** `GuardRewritesTest`.
- **Cost:** Two `replace` calls for each row in a cast of text to `TIMESTAMPTZ`.
