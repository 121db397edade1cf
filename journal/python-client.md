# The Python client and the Airflow operator

## Problem

A nightly run was scheduled by calling the command line, which needs a JVM and the store's credentials on the scheduler. The advice was the
job id `nightly-{{ ds }}`. That id is safe, but a task that is cleared after its input was corrected succeeds and publishes nothing, and an
aborted job fails that day's task for ever.

## Job ids

| Option | Result |
|---|---|
| One id for each task and run | The two defects above |
| Add `try_number` | A retry after a crash that follows the commit appends twice, and every retry discards the staged batches |
| Store the id in XCom | Airflow deletes a task's XComs before each try |
| Add `max_tries` | **Chosen for queries that replace rows.** In Airflow 3.1.8 only a clear changes it, to `try_number + retries`. The jobs of lower values are aborted first |
| The same for appends, stopping if a lower job has committed | A paused earlier try can submit its job after the abort found none, and both commit |
| The first id of a sequence whose job is neither aborted nor rolled back | **Chosen for appends.** The table decides, so it holds for concurrent tries and whatever Airflow's counters say |

A wrong first assumption was that only appends need the last option. An overwrite or upsert that reads its own table, such as
`balance + delta`, also counts twice. Reducing `retries` before a clear can repeat a value of `max_tries`; the first try after the clear
detects the existing job and fails.

The operator does not abort its job in `on_kill`. Airflow also calls that when a worker is shut down, and an abort would discard hours of work.

## Packaging

The package uses urllib3, pydantic and tqdm. `pyproject.toml` is in the root, not in `python/`: the version is read from `pom.xml`, which a
source distribution must contain, and a git URL then needs no `#subdirectory`.

Airflow's environment has 650 MB and its three tests took 77 s on a loaded machine, so they are in `bin/test-airflow`. The choice of ids is a
module without Airflow imports, which `bin/test` runs against a real cluster. Airflow 3.1.8 failed to import with the newest SQLAlchemy
that its conda package accepts, so the script pins 2.0.
