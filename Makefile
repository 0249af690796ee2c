PYTHON ?= python3
BIN := .venv/bin
# The system's certificate store lets uv work behind the same proxies as pip.
UV_SYNC := $(BIN)/uv sync --frozen --inexact --compile-bytecode --system-certs --python $(BIN)/python
# nproc follows the CPU affinity, which xdist's own count ignores.
PYTEST_OPTIONS := --numprocesses $(shell nproc 2>/dev/null || echo logical) --maxprocesses 16 --dist worksteal
MINIMUMS := build/minimums
WHEEL := build/wheel
# Together these call every dependency.
MINIMUMS_TESTS := tests/cli/test_main.py tests/cli/test_export.py tests/cli/test_predict.py tests/protocol \
	tests/recordings tests/runtime tests/test_api.py tests/upgrade

.PHONY: demo firmware-demo test test-minimums test-wheel install install-dev lint

demo: install
	$(BIN)/maskvote simulate

firmware-demo: install
	$(BIN)/python examples/firmware_demo.py build/firmware

test: lint
	$(BIN)/pytest $(PYTEST_OPTIONS)

# Each dependency at the lowest version that pyproject.toml allows, in an environment of its own.
test-minimums: $(BIN)/uv
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python $(MINIMUMS)
	$(BIN)/uv pip install --system-certs --python $(MINIMUMS) --resolution lowest-direct --editable . --group dev
	$(MINIMUMS)/bin/pytest $(PYTEST_OPTIONS) $(MINIMUMS_TESTS)

# The wheel with only its declared dependencies, and without the system's time zone database.
test-wheel: $(BIN)/uv
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python $(WHEEL)
	$(BIN)/uv build --quiet --system-certs --python $(BIN)/python --wheel --out-dir $(WHEEL)/dist
	$(BIN)/uv export --quiet --frozen --no-dev --no-emit-project --no-hashes --output-file $(WHEEL)/versions.txt
	$(BIN)/uv pip install --quiet --system-certs --python $(WHEEL) --constraints $(WHEEL)/versions.txt $(WHEEL)/dist/*.whl
	PYTHONTZPATH= PYTHONPATH= $(WHEEL)/bin/python -P tests/check_wheel.py

lint: install-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

install: $(BIN)/uv
	$(UV_SYNC) --no-dev

install-dev: $(BIN)/uv
	$(UV_SYNC) --group onnxruntime || { echo "Installing without onnxruntime; its tests will be skipped."; $(UV_SYNC); }

$(BIN)/uv:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet "uv>=0.11"
