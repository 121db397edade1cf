# `SELECT *` omits a column that only excluded directories have

**Found by** an independent tester (a model). **Open:** no fix is possible while excluded directories stay unopened.

**Symptom.** `FROM feed WHERE day = 1` lacks the column `note` of `day=2`. With a filter on a stored column, it has `note`, and only NULLs in it. No value is lost.

**Proof.** Take two inputs with equal listings, which differ only in whether a file of `day=2` has `note`. A planner that opens no such file sees the same
bytes for both, and so gives both the same columns. It must therefore read the footer of every excluded Parquet file, since one for each directory
[misses later files](../directory-pruning.md), and a sample of every excluded text file.

**Why that is worse.** `DirectoryPruner` can already do it, and does when such a column could capture a name. For every star, the nightly load of one day would read the
footers of all days, and a damaged CSV file of another day would stop it, although `docs/inputs.md` promises that it does not. An append would also add every
column that the feed ever had. If unreadable files were skipped, the columns would depend on which files are archived, which is this bug again.
