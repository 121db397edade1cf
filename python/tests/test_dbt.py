"""Builds examples/dbt with dbt-core. bin/test-dbt runs it."""

import json

import pytest

from dbt.adapters.stagewrite.column_types import is_lossless_conversion
from dbt_project import Project


@pytest.fixture
def project(cluster, tmp_path):
    return Project(cluster, tmp_path / "project")


def test_builds_two_nights_and_repeats_each(project):
    for day in ("2027-01-01", "2027-01-01", "2027-01-02", "2027-01-02"):
        project.run_dbt("build", day)

    assert project.read_rows("events", "shipment_id") == [(1,), (1,), (2,), (3,)]
    assert project.read_rows("invoices") == [("HAM-RTM", "10.89"), ("RTM-ANR", "37.49")]
    assert project.read_rows("lane_days") == [
        ("HAM-RTM", "2027-01-02", 2),
        ("RTM-ANR", "2027-01-01", 1),
    ]
    history_columns = "shipment_id, status, dbt_valid_to IS NULL"
    assert project.read_rows("shipment_history", history_columns) == [
        (1, "booked", False),
        (1, "delivered", True),
        (2, "booked", True),
        (3, "booked", True),
    ]
    project.run_dbt("docs generate")
    catalog = json.loads((project.directory / "target/catalog.json").read_text())
    total = catalog["nodes"]["model.freight.invoices"]["columns"]["total"]
    assert (total["type"], total["comment"]) == ("DECIMAL(38,2)", "With 19% tax.")


def test_failed_test_fails_the_build(project):
    (project.directory / "seeds/rates.csv").write_text("lane,price_per_kg\nHAM-RTM,1\n")

    output = project.run_dbt("build --select +shipments rates", expected_status=1)

    assert "FAIL 1 relationships_shipments_lane" in output


def test_append_without_job_id_must_read_its_table(project):
    config = "{{ config(materialized='incremental') }}"
    project.write_model("blind", f"{config} SELECT 1 AS id")
    condition = "{% if is_incremental() %}WHERE id NOT IN (FROM {{ this }}){% endif %}"
    project.write_model("careful", f"{config} FROM (SELECT 1 AS id) {condition}")
    project.run_dbt("run --select blind careful")

    output = project.run_dbt("run --select blind careful", expected_status=1)

    assert "needs a job_id" in output
    assert project.read_rows("blind") == project.read_rows("careful") == [(1,)]


def test_changes_the_type_and_the_columns_of_a_model(project):
    config = (
        "{{ config(materialized='incremental', unique_key='id',"
        " on_schema_change='sync_all_columns') }}"
    )
    for sql in (
        "SELECT 0 AS id",
        f"{config} SELECT 1 AS id, 'x' AS old",
        f"{config} SELECT 2 AS id, 'y' AS new -- comment",
    ):
        project.write_model("changing", sql)
        project.run_dbt("run --select changing")

    assert project.read_rows("changing") == [(1, None), (2, "y")]


@pytest.mark.parametrize(
    "options", ["unique_key='id'", "job_id='values-' ~ var('day')"]
)
def test_value_that_the_table_would_round_is_refused(project, options):
    def run_model(day, value, expected_status=0):
        config = f"{{{{ config(materialized='incremental', {options}) }}}}"
        project.write_model("fees", f"{config} SELECT {day} AS id, {value} AS fee")
        return project.run_dbt("run --select fees", f"2027-01-0{day}", expected_status)

    run_model(1, "1.5")

    output = run_model(2, "2.25", expected_status=1)

    assert "has the type DECIMAL(3,2)" in output
    run_model(2, "2")
    assert project.read_rows("fees") == [(1, "1.5"), (2, "2.0")]


def test_value_that_a_snapshot_would_round_is_refused(project):
    (project.directory / "snapshots/fees.sql").write_text(
        "{% snapshot fees %}{{ config(unique_key='id', strategy='check', check_cols='all') }}"
        "SELECT 1 AS id, {{ var('day') }} AS fee{% endsnapshot %}"
    )
    project.run_dbt("snapshot --select fees", "1")

    output = project.run_dbt("snapshot --select fees", "1.25", expected_status=1)

    assert "has the type DECIMAL(3,2)" in output
    assert project.read_rows("fees", "fee") == [(1,)]


@pytest.mark.parametrize(
    ("model_type", "table_type", "expected"),
    [
        ("HUGEINT", "DECIMAL(38,0)", True),
        ("DECIMAL(38,2)", "DECIMAL(9,2)", True),
        ("DECIMAL(9,0)", "BIGINT", True),
        ("DECIMAL(9,2)", "DOUBLE", True),
        ('"NULL"', "STRUCT(a DATE)", True),
        ("ENUM('a', 'b c')", "VARCHAR", True),
        ("TIMESTAMP_NS", "TIMESTAMP", True),
        ("DATE", "TIMESTAMP WITH TIME ZONE", True),
        ("STRUCT(a TINYINT[2], b JSON)", "STRUCT(A INTEGER[], b VARCHAR)", True),
        ("STRUCT(a DATE)", 'STRUCT("a" DATE)', True),
        ("DECIMAL(9,1)", "BIGINT", False),
        ("DOUBLE", "DECIMAL(18,2)", False),
        ("DOUBLE", "FLOAT", False),
        ("VARCHAR", "BIGINT", False),
        ("TIMESTAMP", "DATE", False),
        ("TIMESTAMP WITH TIME ZONE", "TIMESTAMP", False),
        ("DECIMAL(9,3)[]", "DECIMAL(9,2)[]", False),
        ("STRUCT(a DATE, b DATE)", "STRUCT(a DATE)", False),
    ],
)
def test_conversion_is_lossless(model_type, table_type, expected):
    assert is_lossless_conversion(model_type, table_type) == expected


def test_append_that_only_mentions_its_table_is_refused(project):
    config = "{{ config(materialized='incremental') }}"
    project.write_model("labelled", config + " SELECT 1 AS id, '{{ this }}' AS origin")
    project.run_dbt("run --select labelled")

    output = project.run_dbt("run --select labelled", expected_status=1)

    assert "needs a job_id" in output
    assert project.read_rows("labelled", "id") == [(1,)]


def test_job_id_appends_once_after_a_full_refresh_and_again_after_a_drop(project):
    project.run_dbt("run --select events --full-refresh")
    project.run_dbt("run --select events")
    project.run_dbt("run --select events", "2027-01-02")
    assert project.read_rows("events", "count(*)") == [(4,)]

    project.run_sql(f"DROP TABLE {project.schema}.events")
    project.run_dbt("run --select events", "2027-01-02")

    assert project.read_rows("events", "day") == [("2027-01-02",)] * 2


def test_job_id_appends_again_after_a_build_without_its_data(project):
    project.run_dbt("run --select events")
    project.run_dbt("run --select events --full-refresh", "2027-01-02")

    project.run_dbt("run --select events")

    assert project.read_rows("events", "count(*)") == [(4,)]


@pytest.mark.parametrize(
    ("condition", "build_option"),
    [("is_incremental()", ""), ("not flags.FULL_REFRESH", "--full-refresh")],
)
def test_job_id_whose_data_a_build_contains_is_refused(
    project, condition, build_option
):
    def write_model(options):
        project.write_model(
            "nightly",
            "{{ config(materialized='incremental', job_id='day-' ~ var('day')"
            f"{options}) }}}} SELECT *, now() AS loaded_at FROM {source}"
            f" {{% if {condition} %}} WHERE day = '{{{{ var('day') }}}}' {{% endif %}}",
        )

    source = f"{project.schema}.feed"
    project.run_sql(
        f"CREATE TABLE {source} AS SELECT id, DATE '2026-12-31' + id::INTEGER AS day"
        " FROM range(1, 3) AS ids(id)"
    )
    write_model("")
    project.run_dbt(f"run --select nightly {build_option}")
    assert "Set job_key" in project.run_dbt("run --select nightly", "2027-01-02", 1)

    write_model(", job_key='day'")
    output = project.run_dbt("run --select nightly", "2027-01-02", 1)
    assert "The key is 2027-01-02" in output

    project.run_sql(
        f"INSERT INTO {source} VALUES (3, '2027-01-03');"
        f"DELETE FROM {project.schema}.nightly WHERE day = '2027-01-02'"
    )
    for day in ("2027-01-01", "2027-01-02", "2027-01-03", "2027-01-03"):
        project.run_dbt("run --select nightly", day)
    assert project.read_rows("nightly", "id") == [(1,), (2,), (3,)]


def test_job_id_is_refused_after_a_build_as_another_materialization(project):
    config = "{{ config(materialized='incremental', job_id='day-' ~ var('day')) }}"
    project.write_model("switched", f"{config} SELECT 1 AS id")
    project.run_dbt("run --select switched")
    project.write_model("switched", "{{ config(materialized='table') }} FROM range(2)")
    project.run_dbt("run --select switched")
    project.write_model("switched", f"{config} SELECT 2 AS id")

    assert "Set job_key" in project.run_dbt("run --select switched", "2027-01-02", 1)


def test_job_id_appends_again_after_a_second_build_without_job_id(project):
    table = "{{ config(materialized='table') }} SELECT 1 AS id"
    append = (
        "{{ config(materialized='incremental', job_id='second', job_key='id') }}"
        " SELECT 2 AS id"
    )

    for model in (table, append, table, append):
        project.write_model("rebuilt", model)
        project.run_dbt("run --select rebuilt")

    assert project.read_rows("rebuilt") == [(1,), (2,)]


def test_job_id_appends_again_after_a_rollback(project):
    project.run_dbt("run --select events")
    table, version = project.publish_version("events")
    project.run_dbt("run --select events", "2027-01-02")
    project.roll_back(table, version)
    model = (project.directory / "models/events.sql").read_text()
    project.write_model("events", f"{model} LIMIT 100")

    for _ in range(2):
        project.run_dbt("run --select events", "2027-01-02")

    assert project.read_rows("events", "count(*)") == [(4,)]


def test_job_ids_append_once_after_a_rollback_of_a_build(project):
    project.write_model(
        "days",
        "{{ config(materialized='incremental', job_id=var('day'), job_key='day') }}"
        " SELECT '{{ var('day') }}' AS day",
    )
    project.run_dbt("run --select days")
    table, version = project.publish_version("days")
    project.run_dbt("run --select days --full-refresh", "2027-01-02")
    project.roll_back(table, version)

    project.run_dbt("run --select days", "2027-01-02")
    output = project.run_dbt("run --select days")

    assert "published earlier by the table's build" in output
    assert project.read_rows("days") == [("2027-01-01",), ("2027-01-02",)]


def test_job_id_appends_after_a_rollback_of_an_interrupted_build(project):
    project.write_model(
        "days",
        "{{ config(materialized='incremental', job_id=var('day'), job_key='day') }}"
        " SELECT '{{ var('day') }}' AS day",
    )
    project.run_dbt("run --select days")
    # A rollback keeps these properties of a build that ended before its mark.
    project.run_sql(
        f"ALTER TABLE {project.schema}.days"
        " SET ('dbt.build-id' = 'interrupted', 'dbt.build-job-id' = '2027-01-02')"
    )

    for _ in range(2):
        project.run_dbt("run --select days", "2027-01-02")

    assert project.read_rows("days") == [("2027-01-01",), ("2027-01-02",)]


def test_job_id_survives_invalid_sql_and_a_corrected_input(project):
    config = "{{ config(materialized='incremental', job_id='day-' ~ var('day')) }}"
    source = f"{project.schema}.feed"
    project.run_sql(f"CREATE TABLE {source} AS SELECT 'x' AS id")
    project.write_model("typed", f"{config} SELECT 1 AS id")
    project.run_dbt("run --select typed")
    for column in ("misspelled", "id"):
        query = f"SELECT {column}::INTEGER AS id FROM {source}"
        project.write_model("typed", f"{config} {query}")
        project.run_dbt("run --select typed", "2027-01-02", expected_status=1)

    project.run_sql(f"UPDATE {source} SET id = '2'")
    project.run_dbt("run --select typed", "2027-01-02")

    assert project.read_rows("typed") == [(1,), (2,)]


def test_runs_hooks_and_a_timestamp_snapshot(project):
    log, source = f"{project.schema}.log", f"{project.schema}.rates_feed"
    project.run_sql(
        f"CREATE TABLE {log} (hook VARCHAR);"
        f"CREATE TABLE {source} AS SELECT id, 10 AS rate,"
        " TIMESTAMP '2027-01-01' AS updated_at FROM range(1, 4) AS ids(id)"
    )
    (project.directory / "snapshots/rate_history.sql").write_text(
        f"""{{% snapshot rate_history %}}
        {{{{ config(unique_key='id', strategy='timestamp', updated_at='updated_at',
          hard_deletes='new_record',
          pre_hook="INSERT INTO {log} VALUES ('pre')",
          post_hook=after_commit("INSERT INTO {log} VALUES ('post')")) }}}}
        FROM {source}
        {{% endsnapshot %}}"""
    )
    project.run_dbt("snapshot --select rate_history")
    project.run_sql(
        f"UPDATE {source} SET rate = 20, updated_at = '2027-01-02' WHERE id = 1;"
        f"DELETE FROM {source} WHERE id = 2"
    )

    for _ in range(2):
        project.run_dbt("snapshot --select rate_history")

    assert project.read_rows("rate_history", "id, rate, dbt_valid_to IS NULL") == [
        (1, 10, False),
        (1, 20, True),
        (2, 10, False),
        (2, 10, True),
        (3, 10, True),
    ]
    assert project.read_rows("log") == [("post",)] * 3 + [("pre",)] * 3
