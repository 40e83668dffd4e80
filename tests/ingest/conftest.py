import pytest

from tests.silo.machines import Machine, Stores

pytest.register_assert_rewrite(
    "tests.ingest.command_machine",
    "tests.ingest.copy_forms",
    "tests.ingest.exports",
    "tests.ingest.stock_rows",
)


@pytest.fixture
def machine(tmp_path):
    (machine := Machine(tmp_path / "collection", Stores())).start_silo()
    yield machine
    machine.stop_silo()


@pytest.fixture
def import_file(machine, tmp_path):
    """Return a function that writes and imports a file, and returns the quotable texts by ID."""

    def write_and_import(name, content, *columns, **options):
        (path := tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        machine.import_path(path, *columns, **options)
        return machine.read_texts()

    return write_and_import
