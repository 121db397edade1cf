"""Appends each day's shipments to a ledger, then rebuilds the customers' totals.

It needs the connection `stagewrite`, and the variable `warehouse`, a location such as
s3://warehouse. Each day's files are in <warehouse>/incoming/<day>.
"""

from datetime import datetime, timedelta, timezone

from airflow.sdk import DAG

from stagewrite.airflow import StagewriteOperator

WAREHOUSE = "{{ var.value.warehouse }}"

with DAG(
    "nightly_invoices",
    schedule="0 2 * * *",
    start_date=datetime(2025, 1, 1, tzinfo=timezone.utc),
    max_active_runs=1,
    default_args={
        "conn_id": "stagewrite",
        "retries": 3,
        "retry_delay": timedelta(minutes=1),
    },
):
    append_shipments = StagewriteOperator(
        task_id="append_shipments",
        table=f"{WAREHOUSE}/ledger",
        mode="append",
        job_id="shipments-{{ ds }}",
        sql="SELECT $day::DATE AS day, shipment_id, customer, charge FROM shipments",
        inputs={"shipments": WAREHOUSE + "/incoming/{{ ds }}"},
        parameters={"day": "{{ ds }}"},
        checks=["FROM t WHERE charge < 0"],
        options={"partition_by": ["day"], "timeout": timedelta(hours=2)},
    )
    rebuild_totals = StagewriteOperator(
        task_id="rebuild_totals",
        table=f"{WAREHOUSE}/totals",
        sql="SELECT customer, sum(charge) AS total FROM ledger GROUP BY customer",
        inputs={"ledger": f"{WAREHOUSE}/ledger"},
    )
    append_shipments >> rebuild_totals
