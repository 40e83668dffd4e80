import pytest

from tests.gateway.provider import configure_provider, run_provider
from tests.gateway.support import CORPUS, run_gateway


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        CORPUS, replica_count=1, coordinator_count=1, daily_limit=20, gateway=True
    )


@pytest.fixture(scope="session")
def provider(tmp_path_factory):
    configure_provider(tmp_path_factory.mktemp("provider"))
    with run_provider() as server:
        yield server


@pytest.fixture(scope="module")
def issuer(provider):
    return provider.issuer


@pytest.fixture(scope="module")
def gateway(tmp_path_factory, cluster, issuer):
    directory = tmp_path_factory.mktemp("gateway")
    with run_gateway(directory, cluster.get_profile_path("bank-a"), issuer) as running_gateway:
        yield running_gateway
