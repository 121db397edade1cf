# JSON lookups rounded numbers

**Found by** an independent tester (a model).

**Symptom.** `->>` gave `12345678901234568.0` for `12345678901234567.89`, and `0.1` for `0.10`, also on an inferred struct.

**Cause.** DuckDB parses a JSON number to a `DOUBLE`, and prints that.

**Fix.** The rule `json_numbers` keeps DuckDB's lookup, and repeats it on a document with quoted numbers if the result has a fraction and
the document has a number that may be printed in another way. A lookup of a string or an integer pays one regular expression on its result.
Quoting every document first was rejected, because it hides the lookup from the scan's filter, and needs captures on every row. An inferred
struct that a query uses only as JSON is read as its original text.

**Cost.** Whole `sql` commands over 8,000,000 documents of 90 bytes in Parquet, on 8 shared cores, three alternating runs. Counting distinct
strings took 2.0 to 2.3 s with 0.4.0, and 2.1 to 2.6 s now. Summing amounts took 1.8 to 2.3 s, and 2.8 to 3.6 s now.

**Test.** `JsonNumberGuardTest`, and `AssignmentTest.lookupInInferredStructGivesCharactersOfFile`.
