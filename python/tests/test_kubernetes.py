"""Installs the Helm chart into a real API server, and runs its pods as local processes."""

import json
import math
import re
import subprocess

import pytest

from kubernetes_server import KubernetesServer
from local_cluster import PROJECT_DIRECTORY, run_command, run_program, wait_until
from local_pods import LocalPods

CHART_DIRECTORY = PROJECT_DIRECTORY / "deploy/helm/stagewrite"
FULL_VALUES = (
    "store.enabled=true,worker.cores=1,"
    "autoscaling.enabled=true,autoscaling.minReplicas=0,autoscaling.maxReplicas=8"
)


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    kubernetes = KubernetesServer(tmp_path_factory.mktemp("kubernetes"))
    try:
        kubernetes.start_server()
        yield kubernetes
    finally:
        kubernetes.stop_server()


@pytest.fixture
def pods(server, tmp_path):
    install_chart(server, "billing", FULL_VALUES)
    # A pod has no DNS, which a build would need.
    run_program(PROJECT_DIRECTORY / "bin/stagewrite", "--version")
    local_pods = LocalPods(server, "billing", tmp_path)
    yield local_pods
    local_pods.kill_pods()


def install_chart(server, namespace, values):
    server.run_program(
        "helm",
        *["upgrade", "--install", "lake", CHART_DIRECTORY, "--create-namespace"],
        f"--namespace={namespace}",
        f"--set=image.repository=stagewrite,{values}",
    )


def start_pods(pods):
    for pod in pods:
        pod.start_process()
    return pods


def test_chart_has_the_project_version():
    pom = (PROJECT_DIRECTORY / "pom.xml").read_text()
    version = re.search("<revision>(.+)</revision>", pom)[1]
    assert f'appVersion: "{version}"' in (CHART_DIRECTORY / "Chart.yaml").read_text()


def test_upgrade_keeps_generated_secrets(server):
    def read_secrets():
        names = ("secret/lake", "secret/lake-tls")
        return [server.get_object("upgrade", name)["data"] for name in names]

    install_chart(server, "upgrade", "store.enabled=true")
    expected = read_secrets()
    install_chart(server, "upgrade", "store.enabled=true,worker.drainSeconds=110")

    assert read_secrets() == expected
    worker = server.get_object("upgrade", "deployment/lake-worker")["spec"]["template"]
    assert worker["spec"]["terminationGracePeriodSeconds"] == 115


def set_ready_store_count(server, namespace, ready_count):
    status = json.dumps({"status": {"replicas": 3, "readyReplicas": ready_count}})
    server.run_program(
        "kubectl",
        *["patch", "-n", namespace, "statefulset/lake-store", "--type=merge"],
        *["--subresource=status", f"--patch={status}"],
    )


def test_upgrade_restarts_store_pods_only_if_all_are_ready(server):
    def upgrade_store(ready_count):
        set_ready_store_count(server, "degraded", ready_count)
        install_chart(server, "degraded", "store.enabled=true,image.tag=next")
        store = server.get_object("degraded", "statefulset/lake-store")
        return store["spec"]["updateStrategy"]["type"]

    install_chart(server, "degraded", "store.enabled=true")

    assert upgrade_store(2) == "OnDelete"
    assert upgrade_store(3) == "RollingUpdate"


def test_known_issue_rollback_waits_for_unready_store_pods(server):
    install_chart(server, "rollback", "store.enabled=true")
    set_ready_store_count(server, "rollback", 2)
    install_chart(server, "rollback", "store.enabled=true,image.tag=next")

    server.run_program("helm", "rollback", "lake", "--namespace=rollback")

    store = server.get_object("rollback", "statefulset/lake-store")
    strategy = store["spec"]["updateStrategy"]["type"]
    with pytest.raises(AssertionError):
        assert strategy == "OnDelete"


def test_known_issue_rendered_chart_waits_for_unready_store_pods(server):
    store = server.run_program(
        "helm",
        *["template", "lake", CHART_DIRECTORY, "--show-only=templates/store.yaml"],
        "--set=image.repository=stagewrite,store.enabled=true",
    )

    assert "kind: StatefulSet" in store
    with pytest.raises(AssertionError):
        assert "type: OnDelete" in store or "podManagementPolicy: Parallel" not in store


@pytest.mark.parametrize(
    ("namespace", "values"),
    [
        ("plain", "tls.enabled=false"),
        ("secrets", "credentialsSecret=keys,tls.secret=pem,catalogsSecret=catalogs"),
    ],
)
def test_pods_meet_the_restricted_security_standard(server, namespace, values):
    install_chart(server, namespace, values)
    label = "pod-security.kubernetes.io/enforce=restricted"
    server.run_program("kubectl", "label", "namespace", namespace, label)

    for name in ("statefulset/lake-coordinator", "deployment/lake-worker"):
        spec = server.get_object(namespace, name)["spec"]["template"]["spec"]
        pod = {"apiVersion": "v1", "kind": "Pod", "metadata": {"name": "probe"}}
        pod_file = server.directory / "pod.json"
        pod_file.write_text(json.dumps(pod | {"spec": spec}))
        output = server.run_program(
            "kubectl", "create", "-n", namespace, "--dry-run=server", "-f", pod_file
        )
        assert "created" in output


def test_only_coordinators_mount_the_users_file(server):
    install_chart(server, "users", "usersSecret=team-users")

    def get_pod(name):
        return server.get_object("users", name)["spec"]["template"]["spec"]

    coordinator = get_pod("statefulset/lake-coordinator")
    container = coordinator["containers"][0]
    mounts = {mount["name"]: mount["mountPath"] for mount in container["volumeMounts"]}
    assert f"--users={mounts['users']}/users.json" in container["command"]
    assert "team-users" in json.dumps(coordinator["volumes"])
    assert "team-users" not in json.dumps(get_pod("deployment/lake-worker"))


def test_store_node_rejoins_on_a_new_address(pods):
    nodes = start_pods(pods.create_pods("statefulset/lake-store"))
    wait_until(lambda: all(node.is_ready() for node in nodes))

    pods.replace_pod(nodes[2])

    wait_until(nodes[2].is_ready)


def test_job_commits_while_workers_scale_from_zero_and_back(pods):
    coordinators = pods.create_pods("statefulset/lake-coordinator")
    nodes = start_pods(pods.create_pods("statefulset/lake-store") + coordinators)
    wait_until(lambda: all(node.is_ready() for node in nodes))
    variables = coordinators[0].variables
    autoscaler = pods.get_object("horizontalpodautoscaler/lake-worker")["spec"]
    metric = autoscaler["metrics"][0]["external"]

    def read_metric(name):
        return sum(coordinator.read_metric(name) for coordinator in coordinators)

    def compute_replica_count():
        slot_count = read_metric(metric["metric"]["name"])
        count = math.ceil(slot_count / int(metric["target"]["averageValue"]))
        return min(max(count, autoscaler["minReplicas"]), autoscaler["maxReplicas"])

    run_command(
        *["run", "--table=s3://warehouse/events", "--partition-by=day"],
        "--sql=SELECT range AS id, range % 64 AS day FROM range(640000)",
        variables=variables | {"STAGEWRITE_COORDINATORS": ""},
    )
    assert compute_replica_count() == 0

    job = subprocess.Popen(
        [
            *["stagewrite", "run", "--table=s3://warehouse/totals", "--batch-size=0"],
            "--input=events=s3://warehouse/events",
            "--sql=SELECT id % 1000 AS customer, sum(id) AS total FROM events GROUP BY 1",
            *["--inject-delays=0.5", "--injected-delay=3s"],
        ],
        env=variables,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        wait_until(lambda: compute_replica_count() == 8)
        workers = start_pods(pods.create_pods("deployment/lake-worker", 8))
        wait_until(lambda: all(worker.is_ready() for worker in workers))
        for worker in workers:
            worker.process.terminate()
        for worker in workers:
            worker.process.wait(worker.spec["terminationGracePeriodSeconds"])
        assert read_metric("stagewrite_coordinator_staged_batches_total") > 0
        assert job.poll() is None
        workers = start_pods(pods.create_pods("deployment/lake-worker", 2))
        output, _ = job.communicate(timeout=300)
    finally:
        job.kill()

    assert job.returncode == 0, output
    wait_until(lambda: compute_replica_count() == 0)
    wait_until(lambda: all(worker.is_ready() for worker in workers))
    wait_until(lambda: any("last_commit" in pod.read_metrics() for pod in coordinators))
    exported_text = "".join(pod.read_metrics() for pod in coordinators + workers)
    for path in (PROJECT_DIRECTORY / "deploy/monitoring").iterdir():
        for name in re.findall(r"stagewrite_\w+", path.read_text()):
            assert re.search(rf"(?m)^{name}[ {{]", exported_text), (
                f"{path.name}: {name}"
            )
    totals = run_command(
        *["query", "--table=s3://warehouse/totals"],
        "--sql=SELECT count(*) AS row_count, sum(total)::BIGINT AS total FROM t",
        variables=variables,
    )
    assert totals["rows"] == [{"row_count": 1000, "total": sum(range(640000))}]
