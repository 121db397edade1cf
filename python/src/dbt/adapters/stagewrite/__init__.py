"""The dbt adapter. It runs statements through the HTTP API of a cluster."""

from dbt.adapters.base import AdapterPlugin

from dbt.adapters.stagewrite.adapter import StagewriteAdapter
from dbt.adapters.stagewrite.connections import StagewriteCredentials
from dbt.include.stagewrite import PACKAGE_PATH

Plugin = AdapterPlugin(
    adapter=StagewriteAdapter,
    credentials=StagewriteCredentials,
    include_path=PACKAGE_PATH,
)
