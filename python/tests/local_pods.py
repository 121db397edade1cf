"""Runs the pod templates of an installed chart as local processes.

A pod gets a loopback address of its own, which replaces 0.0.0.0, and a directory for each
volume. A hosts file stands for the cluster's DNS.
"""

import base64
import itertools
import random
import re
import ssl
import subprocess

import urllib3

from local_cluster import BASE_VARIABLES, PROJECT_DIRECTORY


def decode_secret(secret):
    return {
        name: base64.b64decode(value).decode() for name, value in secret["data"].items()
    }


class LocalPods:
    def __init__(self, server, namespace, directory):
        self.server = server
        self.namespace = namespace
        self.directory = directory
        # The ports are fixed, so concurrent test runs need different addresses.
        self.subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.address_numbers = itertools.count(1)
        self.pods = {}
        self.hosts_file = directory / "hosts"
        self.hosts_file.write_text("127.0.0.1 localhost\n")

    def get_object(self, name):
        return self.server.get_object(self.namespace, name)

    def create_pods(self, workload_name, count=None):
        """Registers the names of a workload's pods, and returns the pods."""
        workload = self.get_object(workload_name)
        created = []
        for index in range(count or workload["spec"]["replicas"]):
            address = f"{self.subnet}.{next(self.address_numbers)}"
            service = workload["spec"].get("serviceName")
            name = f"{workload['metadata']['name']}-{index if service else address}"
            host = (
                f"{name}.{service}.{self.namespace}.svc"
                if service
                else f"{address.replace('.', '-')}.{self.namespace}.pod"
            )
            with self.hosts_file.open("a") as hosts:
                hosts.write(f"{address} {host}.cluster.local\n")
            pod = Pod(self, workload["spec"]["template"]["spec"], name, address)
            self.pods[name] = pod
            created.append(pod)
        return created

    def replace_pod(self, pod):
        """Starts a pod again with its name and volumes, on a new address."""
        pod.process.terminate()
        pod.process.wait()
        address = f"{self.subnet}.{next(self.address_numbers)}"
        hosts = self.hosts_file.read_text()
        self.hosts_file.write_text(hosts.replace(f"{pod.address} ", f"{address} "))
        pod.address = address
        pod.start_process()

    def kill_pods(self):
        for pod in self.pods.values():
            if pod.process:
                pod.process.kill()
                pod.process.wait()


class Pod:
    def __init__(self, pods, spec, name, address):
        self.spec = spec
        (self.container,) = spec["containers"]
        self.address = address
        self.directory = pods.directory / name
        self.process = None
        self.mounts = {
            mount["mountPath"]: self.create_volume(pods, mount["name"])
            for mount in self.container["volumeMounts"]
        }
        fields = {"metadata.name": name, "status.podIP": address}
        variables = {}
        for source in self.container["envFrom"]:
            if reference := source.get("configMapRef"):
                variables |= pods.get_object(f"configmap/{reference['name']}")["data"]
            else:
                secret = pods.get_object(f"secret/{source['secretRef']['name']}")
                variables |= decode_secret(secret)
        for variable in self.container["env"]:
            variables[variable["name"]] = (
                fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
                if "valueFrom" in variable
                else variable.get("value", "")
            )
        self.variables = (
            BASE_VARIABLES
            | {name: self.map_paths(value) for name, value in variables.items()}
            | {
                "PATH": f"{PROJECT_DIRECTORY / 'bin'}:{BASE_VARIABLES['PATH']}",
                "JAVA_TOOL_OPTIONS": f"-Djdk.net.hosts.file={pods.hosts_file}"
                " -Dvertx.disableDnsResolver=true -XX:ActiveProcessorCount=2"
                " -Dsun.net.inetaddr.ttl=1 -XX:MaxRAM=4g -XX:TieredStopAtLevel=1",
            }
        )

    def create_volume(self, pods, name):
        directory = self.directory / name
        directory.mkdir(parents=True)
        for volume in self.spec["volumes"]:
            if volume["name"] == name and "secret" in volume:
                secret = pods.get_object(f"secret/{volume['secret']['secretName']}")
                for file_name, content in decode_secret(secret).items():
                    (directory / file_name).write_text(content)
        return directory

    def map_paths(self, text):
        pattern = f"(^|=)({'|'.join(self.mounts)})"
        return re.sub(pattern, lambda match: f"{match[1]}{self.mounts[match[2]]}", text)

    def start_process(self):
        command = [
            re.sub(
                r"\$\((\w+)\)",
                lambda match: self.variables[match[1]],
                self.map_paths(word).replace("0.0.0.0", self.address),
            )
            for word in self.container["command"] + self.container.get("args", [])
        ]
        with (self.directory / "output.log").open("w") as log:
            self.process = subprocess.Popen(
                command, env=self.variables, stdout=log, stderr=log
            )

    def create_tls_context(self):
        context = ssl.create_default_context(cafile=self.variables["STAGEWRITE_TLS_CA"])
        # Helm's certificates have no authority key identifier.
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        return context

    def send_request(self, path, **headers):
        """Like the kubelet, it does not verify the host name."""
        (port,) = (port for port in self.container["ports"] if port["name"] == "http")
        scheme = self.container["readinessProbe"]["httpGet"]["scheme"].lower()
        context = self.create_tls_context()
        context.check_hostname = False
        with urllib3.PoolManager(ssl_context=context, assert_hostname=False) as pool:
            url = f"{scheme}://{self.address}:{port['containerPort']}{path}"
            return pool.request("GET", url, headers=headers, retries=False, timeout=30)

    def is_ready(self):
        assert self.process.poll() is None, (self.directory / "output.log").read_text()
        try:
            response = self.send_request(
                self.container["readinessProbe"]["httpGet"]["path"]
            )
        except urllib3.exceptions.HTTPError:
            return False
        assert response.data == b""
        return response.status == 200

    def read_metrics(self):
        authorization = f"Bearer {self.variables['STAGEWRITE_READ_TOKEN']}"
        return self.send_request(
            "/_admin/metrics", Authorization=authorization
        ).data.decode()

    def read_metric(self, name):
        return float(re.search(rf"(?m)^{name} (\S+)", self.read_metrics())[1])
