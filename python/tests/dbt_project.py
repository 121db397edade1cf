"""Runs dbt-core on a copy of examples/dbt."""

import json
import shlex
import shutil
import subprocess
import sys
import uuid
from pathlib import Path

from local_cluster import PROJECT_DIRECTORY


class Project:
    """A copy of the example, with a namespace of its own."""

    def __init__(self, cluster, directory):
        self.directory = shutil.copytree(PROJECT_DIRECTORY / "examples/dbt", directory)
        self.schema = f"freight_{uuid.uuid4().hex}"
        self._cluster = cluster
        self._client = cluster.create_client()
        self._variables = {
            **cluster.variables,
            "DO_NOT_TRACK": "1",
            "DBT_VERSION_CHECK": "false",
            "FREIGHT_SCHEMA": self.schema,
            "FREIGHT_EVENTS": (directory / "events").as_uri(),
        }

    def start_dbt(self, command, day="2027-01-01", **variables):
        program = Path(sys.executable).with_name("dbt")
        return subprocess.Popen(
            [program, *shlex.split(command), "--vars", json.dumps({"day": day})],
            env=self._variables | variables,
            cwd=self.directory,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def run_dbt(self, command, day="2027-01-01", expected_status=0):
        process = self.start_dbt(command, day)
        try:
            output, _ = process.communicate(timeout=600)
        finally:
            process.kill()
        assert process.returncode == expected_status, output
        return output

    def write_file(self, path, text):
        (self.directory / path).write_text(text)

    def write_model(self, name, sql):
        (self.directory / "models" / f"{name}.sql").write_text(sql)

    def run_sql(self, sql):
        return self._client.run_sql(sql)

    def publish_version(self, name):
        """Return the location of a table, and a new version with the same rows."""
        job = self.run_sql(f"COMMENT ON TABLE {self.schema}.{name} IS 'kept'").job
        return job.key.table, job.result.version

    def roll_back(self, table, version):
        self._cluster.run_command(
            "rollback", "--table", table, "--version", str(version)
        )

    def read_rows(self, name, columns="*"):
        sql = f"SELECT {columns} FROM {self.schema}.{name} ORDER BY ALL"
        return [tuple(row.values()) for row in self.run_sql(sql).result.rows]
