import uuid

import pytest

from local_cluster import LocalCluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    started_cluster = LocalCluster(tmp_path_factory.mktemp("cluster"))
    yield started_cluster
    started_cluster.control_nodes("stop")


@pytest.fixture
def client(cluster):
    return cluster.create_client()


@pytest.fixture
def table():
    return f"s3://warehouse/table_{uuid.uuid4().hex}"
