"""A setting of dbt is obeyed or refused, and a model is all or nothing. bin/test-dbt runs it."""

import json
import multiprocessing
import re
import signal
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock

import pytest
import urllib3
import yaml
from dbt_common.exceptions import DbtDatabaseError

from dbt.adapters.stagewrite.connections import (
    StagewriteConnectionManager,
    StagewriteCredentials,
)
from dbt_project import Project
from local_cluster import wait_until

JOB_MODEL = (
    "{{ config(materialized='incremental', job_id=var('day')) }}"
    " SELECT '{{ var('day') }}' AS day"
)


@pytest.fixture
def project(cluster, tmp_path):
    return Project(cluster, tmp_path / "project")


def write_incremental(project, name, options, sql):
    config = f"{{{{ config(materialized='incremental', {options}) }}}}"
    project.write_model(name, f"{config} {sql}")


def write_snapshot(project, sql):
    project.write_file(
        "snapshots/history.sql",
        "{% snapshot history %}{{ config(unique_key='id', strategy='check',"
        f" check_cols='all', hard_deletes='invalidate') }}}} {sql}{{% endsnapshot %}}",
    )


@contextmanager
def hold_job(cluster, project, name, command, day):
    """Start dbt, and yield it and its job on the table `name`, which cannot finish yet."""
    client = cluster.create_client()
    table = f"s3://warehouse/{project.schema}/{name}"
    earlier_ids = set(client.list_job_ids(table))
    # A shell's background job ignores SIGINT, and dbt would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with cluster.pause_worker():
        process = project.start_dbt(command, day)
        wait_until(lambda: set(client.list_job_ids(table)) - earlier_ids)
        (job_id,) = set(client.list_job_ids(table)) - earlier_ids
        yield process, lambda: client.get_progress(table, job_id)


@contextmanager
def block_commit(
    cluster,
    project,
    command,
    day,
    sql_prefix=b"INSERT INTO",
    should_block_staging=False,
):
    """Start dbt behind a proxy, and yield it while its request to commit a statement is blocked."""
    coordinator_url = cluster.variables["STAGEWRITE_COORDINATORS"].split(",")[0]
    is_blocked, is_unblocked = threading.Event(), threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if re.search(rb'"(\\n| )*' + sql_prefix, body) and (
                should_block_staging or b"shouldOnlyStage" not in body
            ):
                is_blocked.set()
                is_unblocked.wait()
            response = urllib3.request(
                "POST",
                coordinator_url + self.path,
                body=body,
                headers=dict(self.headers),
            )
            self.send_response_only(response.status)
            self.end_headers()
            self.wfile.write(response.data)

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    process = project.start_dbt(
        command, day, STAGEWRITE_COORDINATORS=f"http://127.0.0.1:{server.server_port}"
    )
    try:
        wait_until(is_blocked.is_set)
        # Otherwise dbt would time out, and send the request again.
        process.send_signal(signal.SIGSTOP)
        yield process
    finally:
        is_unblocked.set()
        process.send_signal(signal.SIGCONT)


def test_empty_run_uses_no_job_id_and_deletes_no_row(project):
    write_snapshot(project, "SELECT lane AS id FROM {{ ref('rates') }} AS r")
    project.run_dbt("build --empty")
    project.run_dbt("build")
    lines = project.read_rows("invoice_lines")

    project.run_dbt("build --empty --select events invoice_lines history", "2027-01-02")

    assert project.read_rows("invoice_lines") == lines != []
    assert project.read_rows("history", "DISTINCT dbt_valid_to") == [(None,)]
    output = project.run_dbt("run --select events --sample '1 day'", "2027-01-02", 1)
    assert "--sample would publish" in output
    project.run_dbt("run --select events", "2027-01-02")
    assert project.read_rows("events", "count(*)") == [(4,)]


def test_seed_keeps_scale_offset_and_digits(project):
    project.write_file(
        "seeds/cutoffs.csv",
        "rate,fee,cutoff,code\n"
        "1.50,100.00,2027-01-01T10:00:00+02:00,12345678901234567890\n"
        "2.10,200.00,2027-01-01T10:00:00Z,\n",
    )
    project.write_file("seeds/balances.csv", f"amount\n{0.1 + 0.2 - 0.3}\n1250000.5\n")

    project.run_dbt("seed --select cutoffs balances")

    assert project.read_rows("balances", "round(sum(amount), 1)") == [("1250000.5",)]
    columns = "rate, fee, hour(cutoff::TIMESTAMPTZ), code"
    assert project.read_rows("cutoffs", columns) == [
        ("1.50", "100.00", 8, "12345678901234567890"),
        ("2.10", "200.00", 10, None),
    ]


def test_failed_model_keeps_its_relation(project):
    failing_value = "(SELECT max(('x' || range)::INTEGER) FROM range(2))"
    sync_options = "unique_key='id', on_schema_change='sync_all_columns'"
    table_config = "{{ config(materialized='table') }}"
    for name in ("m_invalid_view", "m_recursive_view", "m_valid_view"):
        project.write_model(name, f"{table_config} SELECT 1 AS id")
    project.write_model("m_table", "SELECT 1 AS id")
    write_incremental(project, "m_synced", sync_options, "SELECT 1 AS id, 'x' AS old")
    project.run_dbt("run --select m_*")
    project.write_model("m_invalid_view", "SELECT misspelled")
    project.write_model("m_recursive_view", "FROM {{ this }}")
    project.write_model("m_valid_view", "SELECT 2 AS id, INTERVAL 1 DAY AS age")
    project.write_model("m_table", f"{table_config} SELECT {failing_value} AS id")
    write_incremental(
        project, "m_synced", sync_options, f"SELECT {failing_value} AS id"
    )

    assert "ERROR=4" in project.run_dbt("run --select m_*", expected_status=1)

    for name in ("m_invalid_view", "m_recursive_view", "m_table"):
        assert project.read_rows(name) == [(1,)]
    assert project.read_rows("m_valid_view", "id") == [(2,)]
    assert project.read_rows("m_synced") == [(1, "x")]


def test_obeys_predicates_and_keys(project):
    with (project.directory / "dbt_project.yml").open() as file:
        settings = yaml.safe_load(file)
    settings.setdefault("flags", {})["enable_truthy_nulls_equals_macro"] = True
    project.write_file("dbt_project.yml", yaml.safe_dump(settings))
    replacement = "incremental_strategy='delete+insert', "
    both_rows, last_row = [(1, None, 1), (1, None, 2)], [(1, None, 2)]
    cases = [
        ("unique_key='id', predicates=['DBT_INTERNAL_DEST.night > 1']", both_rows),
        ("unique_key=['id', 'region']", last_row),
        (replacement + "unique_key='id', predicates=['night > 1']", both_rows),
        (
            replacement + "unique_key='id', incremental_predicates=['night = 1']",
            last_row,
        ),
        (replacement + "unique_key='concat(id, region)'", last_row),
        (replacement + "unique_key='region'", last_row),
    ]
    sql = "SELECT 1 AS id, NULL::VARCHAR AS region, {{ var('day') }} AS night"
    for index, (options, _) in enumerate(cases):
        write_incremental(project, f"m_{index}", options, sql)

    for night in "12":
        project.run_dbt("run --select m_*", night)

    actual = [project.read_rows(f"m_{index}") for index in range(len(cases))]
    assert actual == [expected for _, expected in cases]


def test_obeys_on_schema_change(project):
    def write_models(number, extra):
        for name, options, value in (
            ("m_retyped", "unique_key='id', on_schema_change='fail'", number),
            (
                "m_same",
                "unique_key='id', on_schema_change='fail'",
                "{'a': [1::TINYINT]}",
            ),
            (
                "m_widened",
                "unique_key='id', on_schema_change='sync_all_columns'",
                number,
            ),
            ("m_job_fail", "job_id=var('day'), on_schema_change='fail'", extra),
            (
                "m_job_sync",
                "job_id=var('day'), on_schema_change='sync_all_columns'",
                extra,
            ),
        ):
            write_incremental(project, name, options, f"SELECT 1 AS id, n: {value}")

    write_models("1::INTEGER", "1, 1 AS old")
    project.run_dbt("run --select m_*")
    write_models("3000000000::BIGINT", "2, 2 AS new")

    output = project.run_dbt("run --select m_*", "2027-01-02", expected_status=1)

    assert "ERROR=2" in output
    assert "have other types" in output
    assert project.read_rows("m_job_fail") == [(1, 1, 1)]
    assert project.read_rows("m_widened") == [(1, 3000000000)]
    assert project.read_rows("m_job_sync") == [(1, 1, None), (1, 2, 2)]


def test_obeys_contracts_and_headers(project):
    def describe_model(name, constraints=()):
        columns = [
            {"name": "id", "data_type": "INTEGER", "constraints": list(constraints)},
            {"name": "fee", "data_type": "INTEGER"},
        ]
        return {
            "name": name,
            "config": {"contract": {"enforced": True}},
            "columns": columns,
        }

    models = [
        *map(describe_model, ("m_view", "m_job", "m_ordered")),
        describe_model("m_constrained", [{"type": "not_null"}]),
    ]
    project.write_file("models/contracts.yml", yaml.safe_dump({"models": models}))
    macro = f"{project.schema}.get_fee"
    project.write_model("m_view", "SELECT 1 AS id")
    write_incremental(
        project, "m_job", "job_id='a', on_schema_change='fail'", "SELECT 1 AS id"
    )
    project.write_model(
        "m_constrained", "{{ config(materialized='table') }} SELECT 1 AS id, 2 AS fee"
    )
    project.write_model(
        "m_ordered",
        f"{{{{ config(materialized='table', sql_header='CREATE MACRO {macro}() AS 2;') }}}}"
        f" SELECT {macro}() AS fee, 1 AS id",
    )

    output = project.run_dbt("run --select m_*", expected_status=1)

    assert "ERROR=3" in output
    assert "not_null constraint of id cannot be enforced" in output
    assert project.read_rows("m_ordered") == [(1, 2)]


def test_cross_database_macros(project):
    cases = {
        "dateadd('day', '1 + 2', 'day')": "2027-01-12 00:00:00",
        "dateadd('quarter', -1, \"'2027-05-31'\")": "2027-02-28 00:00:00",
        "datediff('day', \"'2027-02-01'\", 'month')": "1",
        "datediff('day', \"'2027-01-10'\", 'week')": "1",
        "datediff(\"'2027-01-10'\", \"'2027-01-16'\", 'week')": "0",
        "datediff(\"'2027-01-09 10:59:00'\", \"'2027-01-09 11:00:00'\", 'hour')": "1",
        "dateadd('hour', 1, \"'2027-01-09 01:00:00+02:00'\")": "2027-01-09 00:00:00+00",
        "date_trunc('day', \"'2027-01-09T23:30:00.5-0100'\")": "2027-01-10 00:00:00+00",
        "date_trunc('day', \"'2027-01-09 01:00:00 Asia/Tokyo'\")": "2027-01-08 00:00:00+00",
        "datediff('day', \"'2027-01-09 12:00:00+02'\", 'hour')": "10",
        "datediff('day', \"'2027-01-10 01:00:00+02'\", 'week')": "0",
        "last_day('day', 'quarter')": "2027-03-31",
        "date(2027, 1, 9)": "2027-01-09",
        "safe_cast('port', 'INTEGER')": None,
        "listagg('port', \"'-'\", 'order by port desc')": "RTM-HAM",
        "listagg('port', \"'-'\", 'order by port', 1)": "HAM",
        "listagg('DISTINCT length(port)', \"'-'\", '', 2)": "3",
        "listagg('distinct port', \"'-'\", 'order by port desc', 1)": "RTM",
    }
    source = "(SELECT DATE '2027-01-09' AS day, unnest(['HAM', 'RTM', NULL]) AS port)"
    items = ", ".join(
        f"(SELECT DISTINCT ({{{{ dbt.{call} }}}})::VARCHAR FROM {source}) AS c{index}"
        for index, call in enumerate(cases)
    )
    project.write_model("m_values", f"SELECT {items}")
    project.write_model(
        "m_spine", "{{ dbt.date_spine('day', \"'2027-01-01'\", \"'2027-01-04'\") }}"
    )

    project.run_dbt("run --select m_*")

    assert project.read_rows("m_values") == [tuple(cases.values())]
    assert project.read_rows("m_spine", "day(date_day)") == [(1,), (2,), (3,)]


@pytest.mark.parametrize(
    ("signal_number", "expected_phase"),
    [(signal.SIGKILL, "STAGED"), (signal.SIGINT, "FAILED")],
)
def test_interrupted_append_publishes_nothing(
    cluster, project, signal_number, expected_phase
):
    project.write_model("days", JOB_MODEL)
    project.run_dbt("run --select days", "1")

    with hold_job(cluster, project, "days", "run --select days", "2") as (
        process,
        get_job,
    ):
        wait_until(lambda: get_job().phase == "RUNNING")
        # Each poll waits 250 ms, so dbt has then learned of its job.
        for _ in range(4):
            get_job()
        process.send_signal(signal_number)
        process.communicate(timeout=60)
    wait_until(lambda: get_job().has_ended)

    assert get_job().phase == expected_phase
    project.run_dbt("run --select days", "2")
    assert project.read_rows("days") == [("1",), ("2",)]


def test_fail_fast_restores_a_view_and_writes_its_results(cluster, project):
    table_config = "{{ config(materialized='table') }}"
    project.run_sql(f"CREATE VIEW {project.schema}.m_table AS SELECT 1 AS id")
    project.write_model("m_table", f"{table_config} FROM range(3)")
    # This model fails as soon as the other has dropped its view.
    project.write_model(
        "m_failing",
        "{% for _ in range(10000) if execute %}"
        f"{{% do run_query('FROM {project.schema}.m_table') %}}{{% endfor %}} SELECT 1",
    )

    with cluster.pause_worker():
        project.run_dbt("run --select m_* --fail-fast --threads 2", expected_status=1)

    results = json.loads((project.directory / "target/run_results.json").read_text())
    assert [result["status"] for result in results["results"]].count("success") == 0
    assert project.read_rows("m_table") == [(1,)]


def test_date_snapshot_runs_again_and_empty_run_keeps_columns(project):
    project.write_file(
        "snapshots/m_history.sql",
        "{% snapshot m_history %}{{ config(unique_key='id', strategy='timestamp',"
        " updated_at='day', hard_deletes='invalidate') }}"
        " SELECT 1 AS id, DATE '2027-01-01' AS day {% endsnapshot %}",
    )
    options = "unique_key='id', on_schema_change='sync_all_columns'"
    write_incremental(project, "m_pivot", options, "SELECT 1 AS id, 2 AS air")
    project.run_dbt("build --select m_*")
    write_incremental(project, "m_pivot", options, "SELECT 1 AS id")

    project.run_dbt("build --empty --select m_*")

    assert project.read_rows("m_pivot") == [(1, 2)]


def test_model_runs_again_if_its_view_is_replaced(cluster, project):
    view = f"{project.schema}.recent"
    project.run_sql(f"CREATE VIEW {view} AS FROM range(1)")
    project.write_model("days", f"{{{{ config(materialized='table') }}}} FROM {view}")

    with hold_job(cluster, project, "days", "run --select days", "1") as (process, _):
        project.run_sql(f"CREATE OR REPLACE VIEW {view} AS FROM range(2)")
    output, _ = process.communicate(timeout=60)

    assert process.returncode == 0, output
    assert project.read_rows("days") == [(0,), (1,)]


def test_append_is_refused_after_a_concurrent_build(cluster, project):
    project.write_model("days", JOB_MODEL)
    project.run_dbt("run --select days", "1")

    with hold_job(cluster, project, "days", "run --select days", "2") as (process, _):
        process.send_signal(signal.SIGSTOP)
    try:
        project.run_dbt("run --select days --full-refresh", "2")
    finally:
        process.send_signal(signal.SIGCONT)

    assert "was built again" in process.communicate(timeout=60)[0]
    assert project.read_rows("days") == [("2",)]


def test_append_does_not_commit_to_a_table_that_was_dropped_and_built(cluster, project):
    project.write_model("days", JOB_MODEL)
    project.run_dbt("run --select days", "1")

    with block_commit(cluster, project, "run --select days", "2") as process:
        project.run_sql(f"DROP TABLE {project.schema}.days")
        project.run_dbt("run --select days", "2")

    output = process.communicate(timeout=60)[0]
    assert project.read_rows("days") == [("2",)]
    assert "was deleted" in output


@pytest.mark.parametrize("has_job_key", [False, True])
def test_append_before_the_mark_does_not_fail_a_full_refresh(
    cluster, project, has_job_key
):
    key = ", job_key='day'" if has_job_key else ""
    project.write_model("days", JOB_MODEL.replace(") }}", key + ") }}", 1))
    project.run_dbt("run --select days", "1")
    refresh = "run --select days --full-refresh"

    with block_commit(cluster, project, refresh, "2", b"ALTER TABLE") as process:
        project.run_dbt("run --select days", "3", expected_status=int(not has_job_key))

    output = process.communicate(timeout=60)[0]
    assert process.returncode == 0, output
    for day in "234":
        project.run_dbt("run --select days", day)
    assert project.read_rows("days") == [("2",), ("3",), ("4",)]


def test_append_is_refused_after_a_build_that_follows_its_last_check(cluster, project):
    project.write_model("days", JOB_MODEL)
    project.run_dbt("run --select days", "1")

    with block_commit(cluster, project, "run --select days", "2") as process:
        project.run_dbt("run --select days --full-refresh", "2")

    assert "was built again" in process.communicate(timeout=60)[0]
    assert project.read_rows("days") == [("2",)]


def test_known_issue_repeated_append_that_reads_its_table_adds_no_rows(project):
    sql = "SELECT 1 AS id {% if is_incremental() %} FROM {{ this }} LIMIT 1 {% endif %}"
    write_incremental(project, "ids", "incremental_strategy='append'", sql)
    for _ in range(2):
        project.run_dbt("run --select ids")
    expected = project.read_rows("ids")

    project.run_dbt("run --select ids")

    rows = project.read_rows("ids")
    with pytest.raises(AssertionError):
        assert rows == expected


def test_snapshot_commits_only_on_the_version_that_it_read(cluster, project):
    write_snapshot(project, "SELECT range AS id FROM range({{ var('day') }})")
    command = "snapshot --select history"
    project.run_dbt(command, "1")

    with hold_job(cluster, project, "history", command, "2") as (process, _):
        process.send_signal(signal.SIGSTOP)
    try:
        project.run_dbt(command, "2")
    finally:
        process.send_signal(signal.SIGCONT)
    process.communicate(timeout=60)

    assert process.returncode == 1
    assert project.read_rows("history", "id") == [(0,), (1,)]


def test_job_id_appends_to_a_build_of_release_040(project):
    project.run_sql(
        f"CREATE TABLE {project.schema}.days WITH ('dbt.build-id' = 'a',"
        " 'dbt.single-job-build-id' = 'a', 'dbt.build-job-id' = '1') AS SELECT '1' AS day"
    )
    project.write_model("days", JOB_MODEL)

    for day in "12":
        project.run_dbt("run --select days", day)

    assert project.read_rows("days") == [("1",), ("2",)]


def test_abort_before_the_first_batch_fails_the_append(cluster, project):
    project.write_model("days", JOB_MODEL)
    command = "run --select days"
    project.run_dbt(command, "1")
    with hold_job(cluster, project, "days", command, "2") as (process, get_progress):
        process.kill()
    process.communicate(timeout=60)
    key = get_progress().key
    wait_until(lambda: get_progress().phase == "STAGED")

    with block_commit(
        cluster, project, command, "2", should_block_staging=True
    ) as process:
        cluster.create_client().abort_job(key.table, key.job_id)
    output, _ = process.communicate(timeout=60)

    assert process.returncode == 1, output
    assert project.read_rows("days") == [("1",)]
    project.run_dbt(command, "2")
    assert project.read_rows("days") == [("1",), ("2",)]


def test_refuses_unquoted_name_with_capitals(project):
    settings = (project.directory / "dbt_project.yml").read_text()
    project.write_file("dbt_project.yml", settings + "quoting: {identifier: false}\n")
    project.write_model("m_lower", "SELECT 1 AS id")
    project.write_model("m_Upper", "SELECT 1 AS id")

    output = project.run_dbt("run --select m_*", expected_status=1)

    assert "quoting is false for the identifier m_Upper" in output
    assert project.read_rows("m_lower") == [(1,)]


@pytest.mark.parametrize(
    ("materialized", "key_option"), [("ephemeral", ", job_key='day'"), ("view", "")]
)
def test_full_refresh_through_another_model_is_no_single_job(
    project, materialized, key_option
):
    project.write_model(
        "m_staged",
        f"{{{{ config(materialized='{materialized}') }}}} FROM range(1, 3) AS r(day)"
        " {% if not flags.FULL_REFRESH %} WHERE day = {{ var('day') }} {% endif %}",
    )
    project.write_model(
        "m_passed",
        "{{ config(materialized='ephemeral') }} FROM {{ ref('m_staged') }} AS s",
    )
    write_incremental(
        project,
        "m_days",
        f"job_id=var('day'){key_option}",
        "FROM {{ ref('m_passed') }} AS p",
    )
    project.run_dbt("run --select m_* --full-refresh", "1")

    assert "job_key" in project.run_dbt("run --select m_*", "2", expected_status=1)
    assert project.read_rows("m_days") == [(1,), (2,)]


def test_full_refresh_appends_no_history_to_a_protected_model(project):
    project.write_model(
        "m_recent",
        "{{ config(materialized='table') }} FROM range(1, 4) AS r(day)"
        " {% if not flags.FULL_REFRESH %} WHERE day = {{ var('day') }} {% endif %}",
    )
    options = "job_id=var('day'), full_refresh=false"
    sql = "FROM {{ ref('m_recent') }}"
    write_incremental(project, "m_days", options, sql)
    for day in "12":
        project.run_dbt("run --select m_*", day)
    refresh = "run --select m_* --full-refresh"

    assert "Set job_key" in project.run_dbt(refresh, "3", expected_status=1)
    write_incremental(project, "m_days", f"{options}, job_key='day'", sql)
    assert "The key is" in project.run_dbt(refresh, "3", expected_status=1)

    assert "published earlier" in project.run_dbt("run --select m_*", "2")
    assert project.read_rows("m_days") == [(1,), (2,)]


def test_full_refresh_through_a_macro_is_no_single_job(project):
    (project.directory / "macros").mkdir(exist_ok=True)
    project.write_file(
        "macros/filters.sql",
        "{% macro filter_day() %}{{ adapter.dispatch('format_filter')() }}{% endmacro %}"
        "{% macro default__format_filter() %}{% if not flags.FULL_REFRESH %}"
        " WHERE day = {{ var('day') }} {% endif %}{% endmacro %}"
        "{% macro filter_next() %}{% if is_incremental() %} WHERE false {% endif %}{% endmacro %}",
    )
    days = "FROM range(1, 3) AS r(day)"
    day_filter = "WHERE day = {{ var('day') }}"
    project.write_model(
        "m_view",
        f"{{{{ config(materialized='view') }}}} {days}"
        " {% if execute %}{{ filter_day() }}{% endif %}",
    )
    write_incremental(
        project, "m_all", "unique_key='day'", days + "{{ filter_next() }}"
    )
    for name, sql in {
        "m_refused": "FROM {{ ref('m_view') }}",
        "m_argument": f"{days} {{% if not invocation_args_dict.get('full_refresh') %}}"
        f" {day_filter} {{% endif %}}",
        "m_appended": f"FROM {{{{ ref('m_all') }}}} {day_filter}",
    }.items():
        write_incremental(project, name, "job_id=var('day')", sql)
    project.run_dbt("run --select m_* --full-refresh", "1")

    assert "job_key" in project.run_dbt("run --select m_*", "2", expected_status=1)
    for name in ("m_refused", "m_argument", "m_appended"):
        assert project.read_rows(name) == [(1,), (2,)]


def test_known_issue_failed_model_keeps_its_columns(project):
    project.run_sql(f"CREATE TABLE {project.schema}.ids AS SELECT 1 AS id")
    write_incremental(
        project,
        "ids",
        "unique_key='id', on_schema_change='append_new_columns'",
        "SELECT id, CASE WHEN id = 1 THEN error('bad row') ELSE 'a' END AS note FROM {{ this }}",
    )

    assert "bad row" in project.run_dbt("run --select ids", expected_status=1)

    rows = project.read_rows("ids")
    with pytest.raises(AssertionError):
        assert rows == [(1,)]


def test_known_issue_view_is_readable_until_its_table_is_published(cluster, project):
    project.run_sql(f"CREATE VIEW {project.schema}.ids AS SELECT 1 AS id")
    project.write_model("ids", "{{ config(materialized='table') }} SELECT 2 AS id")

    with hold_job(cluster, project, "ids", "run --select ids", "1") as (process, _):
        relations = project.run_sql(f"SHOW TABLES FROM {project.schema}").result.rows

    process.communicate(timeout=60)
    assert project.read_rows("ids") == [(2,)]
    with pytest.raises(AssertionError):
        assert [relation["name"] for relation in relations] == ["ids"]


def test_known_issue_view_persists_its_description(project):
    project.write_model(
        "ids",
        "{{ config(materialized='view', persist_docs={'relation': true}) }} SELECT 1 AS id",
    )
    project.write_file(
        "models/ids.yml",
        yaml.dump({"models": [{"name": "ids", "description": "Keys"}]}),
    )

    project.run_dbt("run --select ids")

    definition = project.run_sql(f"SHOW CREATE VIEW {project.schema}.ids").result.rows
    with pytest.raises(AssertionError):
        assert "Keys" in str(definition)


def test_pre_hook_deletes_no_rows_of_a_published_job_id(cluster, project):
    staged = f"{project.schema}.staged"
    hooks = [
        "{% if is_incremental() %} DELETE FROM {{ this }} WHERE day = '{{ var('day') }}' {% endif %}",
        f"CREATE OR REPLACE TABLE {staged} AS SELECT '{{{{ var('day') }}}}' AS day",
    ]
    options = f"pre_hook={json.dumps(hooks)}, post_hook='DROP TABLE {staged}'"
    write_incremental(
        project, "days", f"job_id=var('day'), {options}", f"FROM {staged}"
    )
    command = "run --select days"
    project.run_dbt(command, "1")
    project.run_sql(f"INSERT INTO {project.schema}.days VALUES ('2')")

    with block_commit(
        cluster, project, command, "2", b"DELETE FROM", should_block_staging=True
    ) as overtaken_process:
        project.run_dbt(command, "2")
    output, _ = overtaken_process.communicate(timeout=60)
    project.run_dbt(command, "1")

    assert overtaken_process.returncode == 0, output
    assert project.read_rows("days") == [("1",), ("2",)]


def test_pre_hook_deletes_no_rows_that_were_appended_after_a_restore(cluster, project):
    hook = "{% if is_incremental() %} DELETE FROM {{ this }} WHERE day = {{ var('day') }} {% endif %}"
    options = f"job_id=var('day'), pre_hook={json.dumps(hook)}"
    sql = "SELECT {{ var('day') }} AS day"
    write_incremental(project, "days", options, sql)
    table = f"s3://warehouse/{project.schema}/days"
    backup = f"{table}_backup"
    project.run_dbt("run --select days", "1")
    cluster.run_command("copy", "--table", table, "--to", backup)
    project.run_dbt("run --select days", "2")
    project.run_sql(f"DROP TABLE {project.schema}.days")
    cluster.run_command("copy", "--table", backup, "--to", table)

    for _ in range(2):
        project.run_dbt("run --select days", "2")

    assert project.read_rows("days") == [(1,), (2,)]

    # The script of this id has no key check, so it must not append for a job_key.
    project.run_sql(f"DROP TABLE {project.schema}.days")
    cluster.run_command("copy", "--table", backup, "--to", table)
    write_incremental(project, "days", "job_id=var('day'), job_key='day'", sql)
    assert "other text" in project.run_dbt("run --select days", "2", expected_status=1)


def test_published_job_id_keeps_the_columns_of_a_later_one(project):
    write_incremental(
        project,
        "days",
        "job_id=var('day'), on_schema_change='sync_all_columns'",
        "SELECT {{ var('day') }} AS day, 5 AS column_{{ var('day') }}",
    )

    for day in "1232":
        project.run_dbt("run --select days", day)

    # The repetition adds its own column_2 again, without values.
    assert project.read_rows("days") == [(1, None, None), (2, None, None), (3, 5, None)]


def test_known_issue_published_job_id_repeats_after_its_key_was_widened(project):
    write_incremental(
        project,
        "days",
        "job_id=var('day'), job_key='day', on_schema_change='sync_all_columns'",
        "SELECT {{ var('day') }}::{{ 'BIGINT' if var('day') == '3' else 'INTEGER' }} AS day",
    )
    for day in "123":
        project.run_dbt("run --select days", day)

    with pytest.raises(AssertionError, match="script with other text"):
        project.run_dbt("run --select days", "2")

    assert project.read_rows("days") == [(1,), (2,), (3,)]


def test_known_issue_pre_hook_continues_after_its_skipped_write(project):
    runs = f"{project.schema}.runs"
    project.run_sql(f"CREATE TABLE {runs} (id INTEGER)")
    write_incremental(project, "days", "job_id=var('day')", "SELECT 1 AS day")
    project.run_dbt("run --select days", "1")
    hook = f"DELETE FROM {project.schema}.days; INSERT INTO {runs} VALUES (1)"
    write_incremental(
        project, "days", f"job_id=var('day'), pre_hook='{hook}'", "SELECT 1 AS day"
    )

    project.run_dbt("run --select days", "1")

    assert project.read_rows("days") == [(1,)]
    rows = project.read_rows("runs")
    with pytest.raises(AssertionError):
        assert rows == [(1,)]


def test_cancellation_aborts_a_named_job_that_no_poll_has_reported(cluster, project):
    project.run_sql(f"CREATE TABLE {project.schema}.ids AS SELECT 1 AS id")
    client = cluster.create_client()
    connections = StagewriteConnectionManager(Mock(), multiprocessing.get_context())
    connection = Mock(credentials=StagewriteCredentials(), handle=client)
    connections.get_thread_connection = lambda: connection
    call_operation = client._transport.call_operation

    def cancel_during_first_poll(*arguments):
        client._transport.call_operation = call_operation
        state = call_operation(*arguments)
        cancelling_thread = threading.Thread(target=connections.cancel_open)
        cancelling_thread.start()
        cancelling_thread.join()
        return state.model_copy(update={"job": None})

    client._transport.call_operation = cancel_during_first_poll
    sql = f"INSERT INTO {project.schema}.ids SELECT 2"

    with cluster.pause_worker(), pytest.raises(DbtDatabaseError):
        connections.run_script(sql, project.schema)

    table = f"s3://warehouse/{project.schema}/ids"
    assert client.get_progress(table, f"{project.schema}-1").phase == "FAILED"


def test_pre_hook_can_create_the_table_again(project):
    hook = (
        "{% if is_incremental() %} DROP TABLE {{ this }};"
        " CREATE TABLE {{ this }} AS SELECT '0' AS day {% endif %}"
    )
    options = f"job_id=var('day'), pre_hook={json.dumps(hook)}"
    write_incremental(
        project, "days", f"{options}, job_key='day'", "SELECT '{{ var('day') }}' AS day"
    )

    for _ in range(2):
        project.run_dbt("run --select days", "1")

    assert project.read_rows("days") == [("0",), ("1",)]


def test_aborted_job_id_takes_other_sql(cluster, project):
    project.write_model("days", JOB_MODEL)
    command = "run --select days"
    project.run_dbt(command, "1")
    with hold_job(cluster, project, "days", command, "2") as (process, _):
        process.send_signal(signal.SIGINT)
        process.communicate(timeout=60)
    project.write_model("days", JOB_MODEL + " WHERE true")

    project.run_dbt(command, "2")

    assert project.read_rows("days") == [("1",), ("2",)]
