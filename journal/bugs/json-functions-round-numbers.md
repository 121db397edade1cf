# JSON functions other than lookups rounded numbers

**Found by** an independent tester (a model).

**Symptom.** `json_each`, `json_tree`, `json_transform` to text, `json_array`, `json_set`, a cast to `MAP(VARCHAR, VARCHAR)` and a bare `->` in a lambda
turned `12345678901234567.89` into `12345678901234568.0`, and `1.50` into `1.5`.

**Cause.** Every function that parses a document and prints a part of it keeps numbers as `DOUBLE`. [The earlier guard](json-lookup-rounds-number.md) covered only lookups.

**Fix.** The rule `json_functions` turns the fractions of each JSON operand into marked strings, and removes the markers from the result. A document
without a number that DuckDB would respell pays one regular expression. A transform or cast takes only its text and JSON parts from the marked document, so its
numeric parts and its errors stay DuckDB's. `json_each` and `json_tree` move into a subquery that restores `value`, `atom` and `type`, which
costs their hidden columns `json`, `root` and `rowid`. `json_normalize` and `json_merge_patch_diff` compare numbers, so only those of 17 or more characters are marked.

**Cost.** Whole `sql` commands over 4,000,000 documents of four keys, of which a tenth have a respelled amount, on 8 shared cores under other load, three alternating
runs. Summing over `json_each` took 4.6 to 7.1 s before, and 6.7 to 8.7 s now. `from_json` with a text field took 1.6 to 1.9 s, and 2.5 to 2.6 s now.

That understates it, because the cost is in the documents that are marked. A second tester used 300,000 documents of 400 bytes with six prices each, two runs on a loaded machine:

| Function | Without the rule | With it |
|---|---|---|
| `from_json` | 0.4 to 0.6 s | 1.9 to 2.1 s |
| `json_object` inside `json_object` | 0.8 s | 3.4 to 3.7 s |
| `json_merge_patch` | 0.7 to 0.8 s | 1.9 to 2.0 s |
| `json_each` | 2.2 to 2.5 s | 3.7 to 4.3 s |

So it is up to about four times. The marking must match every string to know which digits lie outside one, and RE2 has no lookbehind, so no simple change avoids that pass.

**Missed at first.** That tester also found three routes without a guard. A cast of text to `JSON[]` parses it, and so does a cast of `JSON[]` to a list of structs.
In `json_object(...)::JSON`, which the guard of a wildcard lookup also writes, DuckDB drops the cast and gives the call its location.

**The last routes.** A cast to a fixed-size array is guarded like one to a list, and the implicit cast of a struct with JSON is written out. The plan has no types for a lambda, so there
a cast, a dot and a subscript test `typeof` of their operand. A cast to `VARIANT` has no place for the text, and the parts of a struct in a lambda are unknown. Both fail on a number that a `DOUBLE` would round.
A constructor took the guard of a cast in its operand for its own.

Another independent tester (a model) found two faults in a lambda. The check of a struct took a tracking number or a digest in a text field for a JSON number; it now fails only on a number that `to_json` of the struct lacks.
A wildcard, a list of paths and a dot on an outer column still rounded, and so did a computed path. A constant path is now bound by itself, which shows whether it returns a list.

[A native function](../json-number-guard-cost.md) has since replaced the regular expression.

**Test.** The `json_functions` cases of `rewrites.txt`, `JsonNumberGuardTest`, and `AssignmentTest.mapOfTextGetsNumbersOfJsonValue`.
