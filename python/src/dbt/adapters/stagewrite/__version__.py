"""The release, which dbt reads from this module."""

import importlib.metadata

version = importlib.metadata.version("stagewrite")
