"""Arguments and output of bin/stagewrite, under the caller's locale and disk."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from local_cluster import BASE_VARIABLES, PROJECT_DIRECTORY, run_command

LAUNCHER = PROJECT_DIRECTORY / "bin/stagewrite"
VARIABLES = {
    name: value
    for name, value in BASE_VARIABLES.items()
    if not name.startswith(("LANG", "LC_"))
}


@pytest.fixture(scope="module")
def query_command(tmp_path_factory):
    table = tmp_path_factory.mktemp("launcher") / "table"
    run_command("run", "--table", table, "--slots=1", "--sql", "SELECT 1 AS id")
    return [LAUNCHER, "query", "--table", table, "--output=json", "--sql"]


@pytest.mark.parametrize(
    "locale",
    [
        {},
        {"LANG": "xx_XX.UTF-8"},
        {"LC_CTYPE": "UTF-8"},
        {"LANG": "C.UTF-8", "LC_TIME": "xx_XX.UTF-8"},
    ],
)
def test_keeps_non_ascii_argument(query_command, locale):
    output = subprocess.check_output(
        [*query_command, "SELECT 'Zürich €' AS label".encode()], env=VARIABLES | locale
    )
    assert json.loads(output)["rows"] == [{"label": "Zürich €"}]


def test_refuses_argument_with_invalid_encoding(query_command):
    process = subprocess.run(
        [*query_command, "SELECT 'Zürich' AS label".encode("latin-1")],
        env=VARIABLES,
        capture_output=True,
        check=False,
    )
    assert process.returncode == 2
    assert b"U+FFFD" in process.stderr


def test_fails_if_output_is_not_written(query_command):
    with Path("/dev/full").open("wb") as full_device:
        process = subprocess.run(
            [*query_command, "FROM t"],
            env=VARIABLES,
            stdout=full_device,
            stderr=subprocess.PIPE,
            check=False,
        )
    assert process.returncode == 1
    assert b"standard output" in process.stderr


def test_rebuild_never_exposes_partial_library(tmp_path):
    """A concurrent command takes a library that is newer than the sources for complete."""
    library = tmp_path / ".cache/lib"
    library.mkdir(parents=True)
    (library / "old.jar").touch()
    os.utime(library, (0, 0))
    (tmp_path / "pom.xml").touch()
    (tmp_path / "bin").mkdir()
    shutil.copy(LAUNCHER, tmp_path / "bin")
    # This rm is interrupted after its first file.
    interrupted_rm = tmp_path / "bin/rm"
    interrupted_rm.write_text('#!/bin/sh\nfind "$2" -name old.jar -delete\nexit 9\n')
    interrupted_rm.chmod(0o755)

    process = subprocess.run(
        [tmp_path / "bin/stagewrite", "--version"],
        env=VARIABLES | {"PATH": f"{tmp_path}/bin:{os.environ['PATH']}"},
        check=False,
    )

    assert process.returncode == 9
    assert not list(tmp_path.rglob("old.jar"))
    assert not library.exists()


def test_rebuilds_source_that_changed_during_build(tmp_path):
    modules = re.search(r"modules=.*{(.*)}", LAUNCHER.read_text())[1].split(",")
    for module in modules:
        (tmp_path / module / "src/main").mkdir(parents=True)
        (tmp_path / module / "pom.xml").touch()
    (tmp_path / "pom.xml").touch()
    (tmp_path / "bin").mkdir()
    shutil.copy(LAUNCHER, tmp_path / "bin")
    scripts = {
        "bin/java": "",
        # The first build modifies a source, and no build replaces a class that is newer.
        # The delays exceed the resolution of file times.
        "mvnw": """
            sleep 0.05; [ -f builds ] || touch pom.xml; sleep 0.05
            [ -d core/target/classes ] || echo >>builds
            mkdir -p core/target/classes
            mkdir -p cli/target/lib
            touch cli/target/lib/library.jar cli/target/stagewrite-cli-1.jar""",
    }
    for name, text in scripts.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / name).chmod(0o755)

    for _ in range(3):
        subprocess.check_call(
            [tmp_path / "bin/stagewrite", "--version"],
            env=VARIABLES
            | {"JAVA_HOME": str(tmp_path), "STAGEWRITE_CACHE": str(tmp_path / "cache")},
        )

    assert len((tmp_path / "builds").read_text().splitlines()) == 2


def test_refuses_jars_of_two_releases(tmp_path):
    (tmp_path / "bin").mkdir()
    shutil.copy(LAUNCHER, tmp_path / "bin")
    (tmp_path / "lib").mkdir()
    for version in ("0.2.0", "0.3.0"):
        (tmp_path / f"lib/stagewrite-core-{version}.jar").touch()

    process = subprocess.run(
        [tmp_path / "bin/stagewrite", "--version"],
        env=VARIABLES | {"STAGEWRITE_CACHE": str(tmp_path / "cache")},
        capture_output=True,
        check=False,
    )

    assert process.returncode == 2
    assert b"several releases" in process.stderr
