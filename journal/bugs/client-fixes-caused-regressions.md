# Fixes of dbt, Airflow and Spark caused regressions

**Found** by an independent tester (a model), before the release.

| Symptom | Cause | Fix |
|---|---|---|
| `--fail-fast` crashed, and Ctrl-C lost a view that was becoming a table | `cancel_open` returned `None`, which dbt iterates | It returns the connection names, and each thread aborts its own job. A list alone would have let a later write commit, because dbt waits for its threads |
| `--empty` dropped the columns of a pivot | Only the rows were skipped | `--empty` and `--sample` drop no column |
| A second user could not append, and corrected SQL was refused after a rollback | The adapter learned a job's outcome by repeating it | It reads the job's progress. `EXPLAIN` returns the table's location for that |
| A snapshot with a `DATE` `updated_at` failed | The type check included dbt's own time columns | They are left out |
| A seed with a printed float failed | The scale left no integer digits | Places after the 18th are rounded to 28 digits |
| A table could not become a view with an `INTERVAL` | The check for a self-read planned a table of those types | It casts each column to `VARCHAR` |
| A model failed if its view was replaced | The commit is a second submission | The job is staged once more |
| An Airflow append never committed beside other writers | Each attempt waited for a new poll between its read and its intent | Later attempts accept a poll of the last 500 ms |
| Spark refused a corrected column type after a failed shuffle stage | The claim fixed the options | A claim's plan has `isClaim` in its `producer`, and any options can replace it |

**Cost.** Two more requests for each append with a `job_id`. A task that is killed after its commit lost a race can still publish for 500 ms.

**Tests.** `test_dbt_contract.py`, `test_job_id_appends_again_after_a_rollback` and `acceptsOtherColumnsAfterAFailedShuffleStage`.
The second user and the concurrent writers were checked only with the tester's scripts.
