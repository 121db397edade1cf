"""Failover and connection errors, against servers with scripted responses."""

import json
import socket
import ssl
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

import stagewrite
from local_cluster import run_program
from stagewrite import Client, Query, _transport, scheduling

QUERY = Query(table="s3://warehouse/t", sql="SELECT 1")
EMPTY_HISTORY = (200, {"versions": []})
UNAVAILABLE = (503, {"code": "FAILURE", "message": "not active"})


def create_progress(phase, **properties):
    counts = ["batchCount", "stagedBatchCount", "replayCount", "rowCount", "fileCount"]
    return 200, {
        **dict.fromkeys([*counts, "sizeBytes", "propertyOfLaterRelease"], 0),
        "key": {"table": QUERY.table, "jobId": "job"},
        "phase": phase,
        "stages": [],
        "warnings": [],
        "isAlreadyCommitted": False,
        **properties,
    }


class ScriptedHandler(BaseHTTPRequestHandler):
    """Sends the server's responses in order, and then repeats the last."""

    def do_POST(self):
        requests, responses = self.server.requests, self.server.responses
        status, body = responses[min(len(requests), len(responses) - 1)]
        requests.append(
            (self.path, self.rfile.read(int(self.headers["Content-Length"])))
        )
        self.send_response_only(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


@pytest.fixture
def start_server():
    servers = []

    def start_scripted_server(*responses, tls_context=None):
        server = HTTPServer(("127.0.0.1", 0), ScriptedHandler)
        server.requests, server.responses = [], responses
        server.url = (
            f"{'https' if tls_context else 'http'}://127.0.0.1:{server.server_port}"
        )
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        servers.append(server)
        return server

    yield start_scripted_server
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.fixture
def bound_socket():
    """A socket that refuses connections until it listens."""
    with socket.socket() as reserved_socket:
        reserved_socket.bind(("127.0.0.1", 0))
        yield reserved_socket


def format_url(bound_socket):
    return f"http://127.0.0.1:{bound_socket.getsockname()[1]}"


@pytest.mark.parametrize("is_paused", [False, True])
def test_remembers_coordinator_that_answered(
    start_server, bound_socket, monkeypatch, is_paused
):
    monkeypatch.setattr(_transport, "_INITIAL_REQUEST_TIMEOUT_SECONDS", 1.0)
    if is_paused:
        bound_socket.listen()
    standby, active = start_server(UNAVAILABLE), start_server(EMPTY_HISTORY)
    client = Client(f"{format_url(bound_socket)}, {standby.url},{active.url}/", "token")

    assert client.get_history(QUERY.table) == client.get_history(QUERY.table) == []
    assert (len(standby.requests), len(active.requests)) == (1, 2)


def test_submits_job_again_that_failover_lost(start_server, caplog):
    server = start_server(
        create_progress("PLANNING"),
        UNAVAILABLE,
        create_progress("RUNNING"),
        create_progress(
            "NOT_RUNNING", failure={"code": "INVALID_INPUT", "message": ""}
        ),
        create_progress("RUNNING", warnings=["a file was added"]),
        create_progress("COMMITTED", warnings=["a file was added"]),
    )
    client = Client(server.url, "token")
    client.submit_job(QUERY, "job")

    assert client.follow_job(QUERY.table, "job").phase == "COMMITTED"
    assert server.requests[:3] == [server.requests[0]] * 3
    assert json.loads(server.requests[4][1]) == {
        **json.loads(server.requests[0][1]),
        "isResumeOnly": True,
    }
    assert caplog.text.count("a file was added") == 1


def test_reports_unknown_outcome_after_failover_timeout(start_server):
    server = start_server(create_progress("RUNNING"), UNAVAILABLE)
    client = Client(server.url, "token", failover_timeout=timedelta(seconds=0.2))
    with pytest.raises(stagewrite.OutcomeUnknownError, match=r"not active.*'job'"):
        client.run_job(QUERY, "job")


@pytest.mark.parametrize("status", [200, 404])
def test_names_server_that_is_no_coordinator(start_server, status):
    server = start_server((status, "another service"))
    with pytest.raises(stagewrite.StagewriteError, match=f"{server.url}.*coordinator"):
        Client(server.url, "token").get_history(QUERY.table)


def test_verifies_certificate(start_server, tmp_path, monkeypatch):
    monkeypatch.delenv("STAGEWRITE_TLS_CA", raising=False)
    arguments = (
        "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem "
        "-subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    )
    bundled_openssl = Path(sys.executable).with_name("openssl")
    openssl = bundled_openssl if bundled_openssl.exists() else "openssl"
    run_program(openssl, *arguments.split(), directory=tmp_path)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(tmp_path / "certificate.pem", tmp_path / "key.pem")
    server = start_server(EMPTY_HISTORY, tls_context=tls_context)

    with pytest.raises(stagewrite.InvalidInputError, match="STAGEWRITE_TLS_CA"):
        Client(server.url, "token").get_history(QUERY.table)
    assert server.requests == []
    client = Client(server.url, "token", tls_ca=tmp_path / "certificate.pem")
    assert client.get_history(QUERY.table) == []


@pytest.mark.parametrize(
    ("settings", "expected_text"),
    [
        ({"coordinators": ""}, "STAGEWRITE_COORDINATORS"),
        ({"coordinators": "first:8100"}, "'first:8100'; expected a URL"),
        ({"token": "secret\n"}, "STAGEWRITE_TOKEN"),
        ({"tls_ca": "missing.pem"}, "missing.pem"),
    ],
)
def test_refuses_invalid_setting(bound_socket, settings, expected_text):
    valid_settings = {"coordinators": format_url(bound_socket), "token": "secret"}
    with pytest.raises(stagewrite.InvalidInputError, match=expected_text) as raised:
        Client(**(valid_settings | settings))
    assert "secret" not in str(raised.value)


def test_slow_operation_leaves_paused_coordinator(start_server, bound_socket):
    bound_socket.listen()
    server = start_server((200, {"jobIds": ["job"]}))
    paused_url = f"http://127.0.0.1:{bound_socket.getsockname()[1]}"
    client = Client([paused_url, server.url], "token")
    with ThreadPoolExecutor(1) as executor, bound_socket:
        future = executor.submit(client.list_job_ids, QUERY.table)
        assert future.result(timeout=30) == ["job"]


def test_each_run_of_a_statement_polls_under_its_own_id(start_server):
    running, finished = (
        (200, {"isFinished": value, "isLast": value}) for value in (False, True)
    )
    server = start_server(running, finished)
    client = Client(server.url, "token")

    for _ in range(2):
        client.run_sql("SELECT 1", "report")

    first, poll, repetition = (path for path, _ in server.requests)
    assert first == poll != repetition
    assert first.startswith("/api/v2/sql?submissionId=")


def create_defective_commit():
    counts = dict.fromkeys(["version", "rowCount", "fileCount", "sizeBytes"], 1)
    result = {**counts, "jobId": "job", "defect": "it lacks a file"}
    return create_progress("COMMITTED", result=result)


@pytest.mark.parametrize("method", [Client.run_job, Client.submit_job])
def test_version_with_a_defect_is_an_error(start_server, method):
    client = Client(start_server(create_defective_commit()).url, "token")

    with pytest.raises(stagewrite.CorruptDataError, match="version 1, but it lacks"):
        method(client, QUERY, "job")


@pytest.mark.parametrize("is_killed", [False, True])
def test_task_fails_once_for_a_version_with_a_defect(start_server, is_killed):
    server = start_server(
        *[create_progress("NOT_RUNNING")] * 2,
        (200, {"hasSameOptions": False, "hasSameInputs": False}),
        (200, {"jobIds": []}),
        create_progress("STAGED"),
        create_progress("COMMITTING"),
        create_defective_commit(),
    )
    attempt = scheduling.TaskAttempt("dag", "task", "run")
    attempt.kill_event.is_set = lambda: is_killed and len(server.requests) > 5

    with pytest.raises(stagewrite.CorruptDataError, match="it lacks a file"):
        scheduling.publish_task(Client(server.url, "token"), QUERY, attempt, "job")

    assert len(server.requests) == 7
    assert server.requests[-1][0].endswith("abort" if is_killed else "progress")


@pytest.mark.parametrize(
    ("is_plan_outdated", "expected_count"), [(True, 2), (False, 1)]
)
def test_stages_again_only_if_the_plan_is_outdated(
    start_server, is_plan_outdated, expected_count
):
    _, job = create_progress("STAGED")
    staged = (200, {"isFinished": True, "isLast": True, "job": job})
    failure = {"code": "INVALID_INPUT", "message": "Table 'add --restart' is invalid"}
    refusal = (400, failure | {"isPlanOutdated": is_plan_outdated})
    server = start_server(staged, refusal, staged, refusal)
    staged_jobs = []

    with pytest.raises(stagewrite.InvalidInputError, match="is invalid"):
        Client(server.url, "token").run_sql("TRUNCATE t", on_staged=staged_jobs.append)

    assert len(staged_jobs) == expected_count
