PYTHON ?= python3
BIN := .venv/bin
PIP := $(BIN)/python -m pip install --quiet --no-compile
# A test file may start a dozen processes, so each worker gets three cores.
TEST_WORKERS ?= $(shell echo $$(( ($$(nproc) + 2) / 3 )))

.PHONY: install demo test test-packaging lint lock

install: .venv/.installed

.venv/.installed: pyproject.toml requirements.txt
	$(PYTHON) -m venv .venv
	$(PIP) --require-hashes --no-deps --requirement requirements.txt
	$(PIP) --no-deps --no-build-isolation --editable .
	@# Unlike pip, this uses every core. Like pip, it skips a file that does not compile.
	$(BIN)/python -m compileall -qq -j 0 src .venv/lib || true
	$(BIN)/python -m fedanswer.member.preparation
	touch $@

demo: install
	$(BIN)/fedanswer demo

test: install
	$(BIN)/pytest --numprocesses $(TEST_WORKERS) --dist loadfile -r fEs

# These tests install the last commit into new environments, so they need the package index.
test-packaging: install
	$(BIN)/pytest -m packaging tests/deployment/test_packaging.py

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

lock:
	uv pip compile pyproject.toml --all-extras --universal --python-version 3.11 \
		--generate-hashes --no-header --no-annotate --quiet --output-file requirements.txt
