import shutil
from fnmatch import fnmatch
from uuid import uuid4

import httpx2
import pytest
from playwright.sync_api import sync_playwright

from tests.gateway.console import BROWSER_PROGRAMS, click_button, sign_in
from tests.gateway.provider import configure_provider, run_provider
from tests.gateway.support import CORPUS, run_member_gateway
from tests.support import wait_until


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
    with run_member_gateway(directory, cluster, "bank-a", issuer) as running_gateway:
        yield running_gateway


@pytest.fixture
def client(gateway):
    with httpx2.Client(base_url=gateway.url, timeout=60) as http_client:
        yield http_client


@pytest.fixture(scope="module")
def download_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("downloads")


@pytest.fixture(scope="module", params=BROWSER_PROGRAMS)
def browser(request, download_directory):
    path = next(filter(None, map(shutil.which, BROWSER_PROGRAMS[request.param])), None)
    if not path:
        pytest.skip(f"{request.param} is not on PATH")
    # This channel drives an unmodified Firefox through WebDriver BiDi.
    channel = "moz-firefox" if request.param == "firefox" else None
    with sync_playwright() as playwright:
        yield playwright[request.param].launch(
            executable_path=path, channel=channel, downloads_path=download_directory
        )


@pytest.fixture
def blank_page(browser):
    with browser.new_context() as context:
        script_errors = []
        context.on("weberror", lambda event: script_errors.append(event.error))
        yield context.new_page()
        assert script_errors == []


@pytest.fixture
def signed_out_page(gateway, blank_page):
    blank_page.goto(gateway.url)
    return blank_page


@pytest.fixture
def investigator():
    """A person ID with no history and no usage."""
    return f"person-{uuid4().hex[:8]}"


@pytest.fixture
def page(signed_out_page, investigator):
    sign_in(signed_out_page, investigator, name="Dana Ortiz")
    return signed_out_page


@pytest.fixture
def download_file(page, browser, download_directory):
    def click_download_button(name, file_pattern):
        """Return the downloaded file, whose name must match `file_pattern`."""
        if browser.browser_type.name == "chromium":
            with page.expect_download() as download:
                click_button(page, name)
            assert fnmatch(download.value.suggested_filename, file_pattern)
            return download.value.path()
        # Playwright drops Firefox's download events for blob URLs.
        click_button(page, name)
        wait_until(
            lambda: any(path.stat().st_size for path in download_directory.glob(file_pattern))
        )
        return next(download_directory.glob(file_pattern))

    return click_download_button
