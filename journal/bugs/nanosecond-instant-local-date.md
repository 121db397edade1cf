# A nanosecond instant was compared with a date in UTC

Found by an independent tester (a model), on formats. `delete --time-zone America/New_York --where "scanned_at >= DATE '2027-01-06'"` removed
five hours of the previous day.

DuckDB casts `DATE` and `TIMESTAMP` to `TIMESTAMPTZ_NS` in UTC. `NanosecondCastGuard` finds those casts in the bound plan, inserts a cast to
`TIMESTAMPTZ` below each, and refuses a query in which one remains, such as a join with `USING`. Test: `NanosecondTest`.
