# A cast of a nanosecond instant ignored the time zone

Found by an independent tester (a model), on the fixes of input formats. `scanned_at::TIMESTAMP_MS` and `::TIMESTAMP_S` gave the UTC time. So did `::TIMETZ`.

DuckDB casts `TIMESTAMPTZ_NS` to these types in UTC. `TruncatingCasts` finds such a cast in the bound plan, and converts its operand to
`TIMESTAMPTZ` first. Test: `NanosecondTest.castsInstantsInTheJobsTimeZone`.
