# A declared CSV type changed values

Found by an independent tester (a model), on formats. With a declared type, `13-01-27` became the year 13, `TIMESTAMP` dropped offsets
and digits, `TIME` dropped dates, and `DOUBLE` rounded integers.

Text in no known format went to DuckDB's cast, and the loss check compared most types with themselves. `CsvConversions` now lists the
lossless pairs, and the rest is refused. Inferred timestamps dropped a seventh fractional digit too, and are now refused if it is not 0.
`CsvInputTest.ordersValuesByTheirMeaning` expected that truncation, so its value now ends in 0, and the refusal has its own assertion.
Test: `CsvMisreadTest`.
