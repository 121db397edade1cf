"""Installs the package as users do, without a registry, and runs a job with it."""

import re
import shutil
import sys

import pytest

from local_cluster import PROJECT_DIRECTORY, run_program

PROGRAM = """
import importlib.metadata, sys, stagewrite
query = stagewrite.Query(table=sys.argv[1], sql="FROM range(3)")
print(stagewrite.Client().run_job(query, "job").row_count)
print(importlib.metadata.version("stagewrite"))
print(stagewrite.__file__)
"""


def run_pip(*arguments):
    offline_options = ["--no-index", "--no-deps", "--no-build-isolation"]
    run_program(sys.executable, "-m", "pip", *arguments, *offline_options)


def build_wheel(directory):
    """Builds it from the source distribution, which must therefore be complete."""
    arguments = ["-m", "hatchling", "build", "--target=sdist", "--directory", directory]
    run_program(sys.executable, *arguments, directory=PROJECT_DIRECTORY)
    run_pip("wheel", "--wheel-dir", directory, *directory.glob("*.tar.gz"))
    (wheel,) = directory.glob("stagewrite-*-py3-none-any.whl")
    return wheel


def create_git_url(directory):
    """Commits the working tree's files, so that uncommitted changes are tested."""
    for name in ("python", "docs"):
        shutil.copytree(PROJECT_DIRECTORY / name, directory / name)
    for name in ("pyproject.toml", "pom.xml", "LICENSE", ".gitignore"):
        shutil.copy(PROJECT_DIRECTORY / name, directory)
    identity = ["-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    for command in ("init", "add .", "commit --no-gpg-sign -m test"):
        run_program("git", *identity, *command.split(), directory=directory)
    return f"git+{directory.as_uri()}"


def unpack_archive(directory):
    (archive,) = (PROJECT_DIRECTORY / "cli/target").glob("stagewrite-*.tar.gz")
    shutil.unpack_archive(archive, directory, filter="data")
    (installation,) = directory.iterdir()
    return installation


def list_package_files(directory):
    return {
        path.relative_to(directory)
        for package in ("stagewrite", "dbt")
        for path in (directory / package).rglob("*")
        if path.is_file() and path.suffix != ".pyc"
    }


def test_archive_has_the_dbt_example(tmp_path):
    example_directory = unpack_archive(tmp_path) / "examples/dbt"
    for name in ("dbt_project.yml", "profiles.yml", "models", "seeds", "events"):
        assert (example_directory / name).exists()


def test_links_of_the_archive_work(tmp_path):
    installation = unpack_archive(tmp_path)
    links = [
        (page, target)
        for page in installation.rglob("*.md")
        for target in re.findall(r"\]\(([^)#:\s]+)[)#]", page.read_text())
    ]
    assert links
    assert [link for link in links if not (link[0].parent / link[1]).exists()] == []


@pytest.mark.parametrize(
    "create_requirement", [build_wheel, create_git_url, unpack_archive]
)
def test_installed_package_runs_job(cluster, table, tmp_path, create_requirement):
    site_directory = tmp_path / "site"
    run_pip(
        "install", "--target", site_directory, create_requirement(tmp_path / "source")
    )

    variables = cluster.variables | {"PYTHONPATH": str(site_directory)}
    output = run_program(
        sys.executable, "-c", PROGRAM, table, variables=variables, directory=tmp_path
    )

    pom = (PROJECT_DIRECTORY / "pom.xml").read_text()
    expected_version = re.search("<revision>(.+)</revision>", pom)[1]
    expected_file = site_directory / "stagewrite/__init__.py"
    assert output.splitlines() == ["3", expected_version, str(expected_file)]
    assert list_package_files(site_directory) == list_package_files(
        PROJECT_DIRECTORY / "python/src"
    )
