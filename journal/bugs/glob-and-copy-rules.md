# Four rules of prefixes did not hold for globs or uppercase names

**Found by** an independent tester (a model).

**Symptom.** `FEED.CSV` and `FEED.CSV.gz` were both read. `part[^1].csv` selected only `part1.csv`. With `day=*/dhl/*.csv`, a stored `day`
that contradicts its directory was published. A broken link that the glob cannot match refused the input.

**Cause.** `findCopy` compared extensions by case, the glob escaped `^`, `HivePath` found no root for a glob, and `listLinks` ignored the
glob.

**Fix.** Extensions ignore case, `^` negates a set as in a shell, the directory before the first wildcard is a root, and only links that the
glob could match are checked.

**Test.** `LocationSpellingTest`.
