import pytest

from fedanswer import AsyncClient, AsyncSiloAdmin
from tests.promises.support import ASKER, CONSORTIUM, DOCUMENT_COUNT, OWNER


@pytest.fixture(scope="session")
def corpus_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("generated")
    CONSORTIUM.write_corpus(directory, DOCUMENT_COUNT)
    return directory


@pytest.fixture(scope="module")
def cluster(start_module_cluster, corpus_directory):
    return start_module_cluster(corpus_directory)


@pytest.fixture
async def client(cluster):
    async with AsyncClient.from_profile(cluster.get_profile_path(ASKER)) as client:
        yield client


@pytest.fixture
async def admin(cluster):
    async with AsyncSiloAdmin.from_config(cluster.get_silo_config_path(OWNER)) as admin:
        yield admin
