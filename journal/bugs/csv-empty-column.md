# An empty CSV column failed a load without a remedy

Found by an independent tester (a model), as a user. On a day without rows, the tutorial's `weight_kg * cents_per_kg` failed with DuckDB's list of
overloads, because a column without values is `VARCHAR`.

The refusal now names those columns and the option that types them (`CsvHeaderTest`). The load still needs that option: an untyped NULL would
bind, but would refuse every file with an empty column that creates a table.
