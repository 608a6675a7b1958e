import sys
from importlib import import_module, invalidate_caches

import pytest

from tailrace.executor.copies.ownership import IMPORTED_ON_WORKERS


@pytest.fixture
def module(tmp_path, monkeypatch):
    """Writes a module of the analyst's, and imports it."""
    names = []

    def imported(text, name="own", folder="helpers"):
        file = tmp_path / folder / f"{name.replace('.', '/')}.py"
        file.parent.mkdir(exist_ok=True, parents=True)
        file.write_text(text)
        monkeypatch.syspath_prepend(tmp_path / folder)
        invalidate_caches()
        names.extend([name, name.partition(".")[0]])
        return import_module(name)

    yield imported
    IMPORTED_ON_WORKERS.clear()
    for name in names:
        sys.modules.pop(name, None)
