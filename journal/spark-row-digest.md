# A repeated Spark job id compares rows

**Problem.** Release 0.3.0 skipped a write under a committed id if a digest of its plan, functions and pickles was equal. Those 1,350 lines dropped the
rows of a refilled input path, and refused the true retry of any checkpoint or RDD shuffle.

**Decision.** The commit stores the sum of its rows' 64-bit hashes. A repeated id runs into a sink that only hashes.

| Question | Chosen | Rejected |
|---|---|---|
| Where to store it | The commit's result and the snapshot summary, so every path that rebuilds or copies a state keeps it | A property of the state alone, which a lost state loses |
| What to hash | Typed values, with nulls and lengths | The bytes of an `UnsafeRow`, which equal rows need not share; Spark's `xxhash64`, which skips nulls |
| The clock | Stored with the digest, and substituted in the comparison | The job's opening time, which follows the shuffle stages |
| Random values and grown inputs | The user states `if-committed=skip` | Inferring that a difference is harmless |

Substituting the clock changes the plan by which Spark finds a cache, so the caches are substituted first.
At first every clock had the committed time. `WHERE id <= unix_timestamp()` then selected the committed rows again, and a reused id dropped
the new ones. Giving the current time to the clocks from which a predicate derives left the same hole for `VALUES`, `explode`, arithmetic without a
predicate, and `ORDER BY` with `LIMIT`. So the rule is now inverted: only a constant column that known operators pass on to the result has the committed time.

**Cost.** Spark 4.1.2 with `local[3]` copied 6 million rows of 10 columns from Parquet to a local table, on a loaded AMD EPYC machine. The variants alternated
in one JVM, 12 times after 2 warm-ups. A plain copy is the worst case, since the query does nothing else.

| Hasher | CPU seconds, median (range) | Wall seconds | Alone, ns a row |
|---|---|---|---|
| None | 7.91 (6.92 to 8.78) | 2.57 (2.37 to 3.24) | |
| XXH64 of each value, through one lambda for each column | 8.57 (6.99 to 9.60) | 2.94 (2.29 to 3.70) | 67 to 97 |
| A switch, and one XXH64 round for each value | 8.52 (6.78 to 9.66) | 2.74 (2.25 to 3.20) | 57 to 64 |

Separate JVMs had first shown 18% to 31% more CPU for the lambdas, which prompted the switch; they showed 2% to 18% for that. Runs of one jar varied by
16% there. In one JVM both cost 8%, so the lambdas stay: they are shorter and mix better. The switch is in the commit "Hash Spark rows with a
switch and one round for each value". A comparison took 4.2 to 5.0 CPU seconds, under half of a write in the same JVM.

**Test.** `ReusedJobIdTest`, which also pins the hash function.
