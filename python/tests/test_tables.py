"""Maintains a table through the HTTP API."""

from datetime import timedelta

import pytest

import stagewrite


@pytest.fixture
def invoices(client, table):
    for row_count in (1, 2, 3):
        query = stagewrite.Query(table=table, sql=f"FROM range({row_count})")
        client.run_job(query, f"job-{row_count}")
    return client.get_table(table)


def test_tag_survives_expiry_and_can_be_restored(cluster, invoices):
    assert invoices.create_tag("audit", 1).version == 1
    assert invoices.expire_versions().expired_versions == []
    assert invoices.expire_versions(timedelta(0), 1).retained_versions == [1, 3]
    assert invoices.collect_garbage().deleted_object_count > 0

    assert invoices.roll_back(1).previous_version == 3
    assert invoices.delete_tag("audit").version == 1

    assert cluster.read_rows(invoices.location) == [[0]]
    report = invoices.verify_version(should_rerun=True)
    assert (report.version, report.row_count, report.rerun.outcome) == (1, 1, "EQUAL")


def test_resent_rollback_does_not_undo_a_later_commit(client, invoices):
    request = {"version": 1, "baseVersion": 3}
    for _ in range(2):
        invoices._call_operation("rollback", request, stagewrite.RollbackReport)
    client.run_job(
        stagewrite.Query(table=invoices.location, sql="FROM range(4)"), "late"
    )

    with pytest.raises(stagewrite.ConflictError, match="version 4"):
        invoices._call_operation("rollback", request, stagewrite.RollbackReport)


def test_resent_rollback_spares_the_next_table(cluster, client, table, monkeypatch):
    name = table.rsplit("/", 1)[1]
    script = f"CREATE TABLE {name} AS SELECT 1 AS id; INSERT INTO {name} VALUES (2)"
    client.run_sql(script)
    invoices = client.get_table(table)
    call_operation = invoices._call_operation

    def resend_after_drop(operation, *arguments):
        if operation == "rollback":
            call_operation(operation, *arguments)
            client.run_sql(f"DROP TABLE {name}; {script}")
        return call_operation(operation, *arguments)

    monkeypatch.setattr(invoices, "_call_operation", resend_after_drop)

    with pytest.raises(stagewrite.ConflictError, match="was dropped"):
        invoices.roll_back(1)
    assert cluster.read_rows(table) == [[1], [2]]


def test_known_issue_resent_rollback_without_table_uuid_spares_the_next_table(
    cluster, client, table
):
    name = table.rsplit("/", 1)[1]
    script = f"CREATE TABLE {name} AS SELECT 1 AS id; INSERT INTO {name} VALUES (2)"
    client.run_sql(script)
    invoices = client.get_table(table)
    request = {"version": 1, "baseVersion": 2}
    invoices._call_operation("rollback", request, stagewrite.RollbackReport)
    client.run_sql(f"DROP TABLE {name}; {script}")
    assert cluster.read_rows(table) == [[1], [2]]

    invoices._call_operation("rollback", request, stagewrite.RollbackReport)

    rows = cluster.read_rows(table)
    with pytest.raises(AssertionError):
        assert rows == [[1], [2]]


def test_missing_table_and_read_token_are_refused(cluster, client, table):
    with pytest.raises(stagewrite.InvalidInputError, match="No table"):
        client.get_table(table).collect_garbage()
    reader = cluster.create_client("STAGEWRITE_READ_TOKEN").get_table(table)
    with pytest.raises(stagewrite.AuthenticationError):
        reader.expire_versions()
