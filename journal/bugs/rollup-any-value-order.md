# any_value ignored the row order in total rows

**Found by** an independent tester (a model) of the core.

**Symptom.** In a job of several batches, all total rows of a `ROLLUP` had another row's value, also over a sorted subquery.

**Cause.** `QueryNormalizer` let DuckDB merge the states of finer groups for `any_value`.

**Fix.** It no longer does. That alone would have put all rows into one batch, and refused large inputs. So `SelectTranslator` turns such grouping sets
into one aggregate for each set, over shared rows. **Cost:** each set reads the rows again. The grand total over a sorted subquery runs in one batch.

**Test.** `InputOrderTest.totalRowsFollowTheOrder`, which failed without the fix.
