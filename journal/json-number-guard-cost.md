# The cost of exact JSON numbers

**Problem.** With the [guard of lookups](bugs/json-lookup-rounds-number.md), `temperature_alerts` was 11 to 13% slower than in 0.4.0, and [other functions](bugs/json-functions-round-numbers.md) took several times as long.

**A wrong guess** was the regular expression on each result. It costs about 25 ns, and only for the rows that pass the scan's filter. But DuckDB binds the guard again for every batch,
and it had four regular expressions and five calls of `replace`. Two guards added 3 ms to a statement over one row.

**Decision.** `JsonNumberFunction` marks and restores numbers in Java, in one pass, and marks only those that DuckDB would respell. It returns NULL if there is none, which replaces the test of the document.

The table has the CPU time of one thread, as the best of three to five runs in one process, on a loaded machine. The 100,000 documents have 400 bytes and six prices each.

| Statement | No guard | Regular expressions | Java |
|---|---|---|---|
| Two lookups over one row | 0.9 ms | 3.9 ms | 2.1 ms |
| The sum of `->> 'amount'` | 47 ms | 295 to 330 ms | 180 ms |
| `json_each` | 630 to 890 ms | 2,030 to 2,110 ms | 1,230 ms |
| `from_json` | 75 to 110 ms | 830 to 930 ms | 204 ms |
| `json_object` inside `json_object` | 210 to 330 ms | 1,620 to 1,650 ms | 510 ms |
| `json_merge_patch` | 120 to 220 ms | 980 to 1,040 ms | 350 ms |

What remains is the second parse of each document that has such a number. Skipping the guard under a cast to an integer was rejected: `28.4999999999999999999` would round up.
