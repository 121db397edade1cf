# A new user's trial of the integrations

A model that had written none of these features followed the docs. It cloned a local git URL, built the archive, unpacked
it elsewhere and ran it with an emptied environment. Three store nodes, two coordinators, a worker and the client each
had a network namespace and a certificate from a private authority. After the fixes, the deployment, Spark, pyiceberg,
scheduler and staging steps were repeated with a new archive, and with the TLS, Prometheus and reader settings extracted
from its docs by a script.

| Item | What was done | What got in the way |
|---|---|---|
| Archive | `demo` and a job on JDK 17 and 25; `demo` in the clone | The class data dump crashed once, and the cache was rebuilt without a cause. Both are in start-up.md. |
| Deployment | The guide's commands, with the worker started first | The guide had no TLS steps and omitted port 9101. Added. |
| Spark connector | The documented script with `spark-submit` of PySpark 4.1.2, over TLS | Nothing |
| REST catalog | Spark SQL through the standby; pyiceberg, Polars and DuckDB's documented code; time travel | The code needs `AWS_ENDPOINT_URL`, which the guide did not set. No page said how readers trust a private authority: pyarrow ignores `AWS_CA_BUNDLE`, and Python refused an authority without `keyUsage`. Added. |
| Own scheduler | `parallel-shell.sh` twice with one job id, and with an exchange | Nothing |
| `job stage` | Files of pyarrow and Polars; a missing column, a missing batch, a wrong index and nanoseconds | Nothing; each error named its cause. |
| Java API | `bin/test-example` in the clone | Nothing |
| Status page | A Chromium screenshot with a running, a failed and committed jobs | Every worker was named `127.0.0.1/PID`, also in errors. It now has its machine's name. |
| Metrics, health | `curl`, `promtool`, and a Prometheus server that scraped all six nodes | The guide's worker listened on a random loopback port, and there was no scrape configuration. Added. |
| Logs | A failing batch, on the coordinator and the worker | Nothing |
| Help, completion | Every command's `--help`; a completion in bash; loading the script in zsh | Four commands had no example, and `help run` complained about `--table`. Fixed. |

picocli's own help command collides with an inherited `-h`. It broke the top-level help for one commit, because no test
built all commands together. `MainTest` now does.

Left as they are:

- `promtool` notes that the coordinator's metrics have no help text.
- JDK 25 prints a warning when DuckDB's library is loaded.
- A client with an `http://` URL for a TLS coordinator reports an unexpected end of file and an unknown outcome.

Not tried: AWS, Trino, Kubernetes and Airflow, which the docs mark as untested.
