"""Starts the Iceberg REST catalog of the core module's tests."""

import subprocess

from pyiceberg.catalog.rest import RestCatalog

from support.commands import Environment, build_environment
from support.scenario import ROOT, directory, require_setup, resources

CATALOG_TABLE = "iceberg://lake/billing/invoices"


def start_catalog() -> tuple[RestCatalog, Environment]:
    """Return a client of the catalog 'lake', and the variables that configure it."""
    target = ROOT / "core/target"
    class_path_file = target / "test-class-path.txt"
    require_setup(class_path_file.exists(), "run ./mvnw -DskipTests -pl core package")
    class_path = (
        f"{target}/test-classes:{target}/classes:{class_path_file.read_text().strip()}"
    )
    warehouse = directory / "catalog"
    warehouse.mkdir()
    process = subprocess.Popen(
        [
            "java",
            "-Xmx512m",
            "-cp",
            class_path,
            "dev.stagewrite.core.testing.TestCatalog",
            warehouse,
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env=build_environment(None, "512m"),
    )
    resources.callback(process.kill)
    assert process.stdout is not None
    catalog = RestCatalog("lake", uri=process.stdout.readline().strip())
    return catalog, {"STAGEWRITE_CATALOGS": str(warehouse / "catalogs.properties")}
