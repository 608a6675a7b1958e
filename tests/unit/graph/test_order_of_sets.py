"""What a helper builds from a set must not count as a setting, whichever order this process has drawn."""

import subprocess
import sys

import pytest

SCRIPT = """
import os, own
from tailrace.executor import bytecode
from tests.unit.graph.test_settings import sent

os.environ["PYTHONHASHSEED"] = "0"  # The two fresh imports agree, as they do by chance in every other case.
print(own.FIELDS[0], sent(own.f) == bytecode.dumps(own.f))
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1788")
def test_a_list_that_was_made_from_a_set_is_no_setting(tmp_path, monkeypatch, pytestconfig):
    (tmp_path / "own.py").write_text("FIELDS = list({'n', 'phi'})\ndef f(x): return len(FIELDS) * x")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    is_left_out = {}
    for seed in range(20):
        monkeypatch.setenv("PYTHONHASHSEED", str(seed))
        order = subprocess.check_output([sys.executable, "-c", "import own; print(own.FIELDS[0])"], text=True)
        if order.strip() not in is_left_out:
            said = subprocess.check_output(
                [sys.executable, "-c", SCRIPT], cwd=pytestconfig.rootpath, text=True
            )
            is_left_out.update([said.split()])
    assert is_left_out == {"n": "True", "phi": "True"}
