# A large `SUMMARIZE` of a CTE was refused

- **Found by:** the known issue `large_summarize_of_cte_is_refused`.
- **Symptom:** Over more than 256 MB, a cluster said that the CTE does not exist.
- **Cause:** `SummarizeExpander` described the summarized query without the `WITH` clauses around it.
- **Fix:** It describes the query inside those clauses.
- **Test:** `SummarizeJobTest`.
