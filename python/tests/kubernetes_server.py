"""A real Kubernetes API server on loopback, without nodes."""

import json
import socket
import subprocess
from pathlib import Path

from local_cluster import BASE_VARIABLES, PROJECT_DIRECTORY, run_program, wait_until

PACKAGES = [
    "kubernetes-server=1.34.3",
    "kubernetes-client=1.34.3",
    "kubernetes-helm=4.2.0",
    "etcd=3.4.16",
    "openssl",
]
TOKEN = "test-token"


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


class KubernetesServer:
    def __init__(self, directory):
        installer = PROJECT_DIRECTORY / "bin/install-packages"
        installation = run_program(installer, "kubernetes", *PACKAGES).strip()
        self.programs = Path(installation) / "bin"
        self.directory = directory
        self.variables = BASE_VARIABLES | {
            "HOME": str(directory),
            "KUBECONFIG": str(directory / "kubeconfig"),
        }
        self.processes = []

    def start_server(self):
        store_url, peer_url = (f"http://127.0.0.1:{find_free_port()}" for _ in range(2))
        self.start_program(
            "etcd",
            f"--listen-client-urls={store_url}",
            f"--advertise-client-urls={store_url}",
            f"--listen-peer-urls={peer_url}",
        )
        port = find_free_port()
        self.run_program("openssl", "genrsa", "-out", "signing.key")
        (self.directory / "tokens.csv").write_text(f"{TOKEN},admin,1,system:masters\n")
        self.start_program(
            "kube-apiserver",
            f"--etcd-servers={store_url}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            f"--secure-port={port}",
            "--cert-dir=certificates",
            "--token-auth-file=tokens.csv",
            "--service-account-issuer=test",
            "--service-account-key-file=signing.key",
            "--service-account-signing-key-file=signing.key",
            "--service-cluster-ip-range=10.0.0.0/24",
            "--feature-gates=HPAScaleToZero=true",
        )
        for command in (
            f"set-cluster test --server=https://127.0.0.1:{port} --insecure-skip-tls-verify",
            f"set-credentials admin --token={TOKEN}",
            "set-context test --cluster=test --user=admin",
            "use-context test",
        ):
            self.run_program("kubectl", "config", *command.split())
        wait_until(self.is_ready)

    def is_ready(self):
        assert all(process.poll() is None for process in self.processes)
        command = [self.programs / "kubectl", "get", "--raw=/readyz"]
        result = subprocess.run(
            command, env=self.variables, capture_output=True, check=False
        )
        return result.returncode == 0

    def start_program(self, name, *arguments):
        with (self.directory / f"{name}.log").open("w") as log:
            self.processes.append(
                subprocess.Popen(
                    [self.programs / name, *arguments],
                    cwd=self.directory,
                    env=self.variables,
                    stdout=log,
                    stderr=log,
                )
            )

    def run_program(self, name, *arguments):
        return run_program(
            self.programs / name,
            *arguments,
            variables=self.variables,
            directory=self.directory,
        )

    def get_object(self, namespace, name):
        return json.loads(
            self.run_program("kubectl", "get", "-n", namespace, name, "--output=json")
        )

    def stop_server(self):
        for process in self.processes:
            process.kill()
            process.wait()
