"""What a helper builds from a set must not count as a setting, whichever order this process has drawn."""

import os
import subprocess
import sys
from functools import cache

import pytest

SCRIPT = """
import os, pickle, sys
if sys.argv[2] == "unknown":  # So it is as if Python had drawn one.
    os.environ["PYTHONHASHSEED"] = "0"
import own
from tailrace.executor import bytecode
from tailrace.graph.rules.freezing import Scope, frozen

exec(sys.argv[1])
print(bytecode.dumps(Scope([own.f], []).around(frozen(own.f))) != bytecode.dumps(own.f))
"""


@cache
def first_with(seed, names):
    command = [sys.executable, "-S", "-c", f"print(list(set({names!r}))[0])"]
    return subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": str(seed)})


def is_sent(folder, helper, change, is_known):
    """The analyst's process has one order, and the first two seeds agree on the other."""
    pairs = (("n", f"phi{number}") for number in range(100))
    names = next(each for each in pairs if first_with(0, each) == first_with(1, each))
    seed = next(each for each in range(100) if first_with(each, names) != first_with(0, names))
    (folder / "own.py").write_text(f"NAMES = set({names!r})\n{helper}\ndef f(): return FIELDS")
    command = [sys.executable, "-c", SCRIPT, change, "known" if is_known else "unknown"]
    said = subprocess.check_output(command, cwd=folder, env=os.environ | {"PYTHONHASHSEED": str(seed)})
    return {b"True\n": True, b"False\n": False}[said]


@pytest.mark.parametrize(
    "helper",
    ["FIELDS = list(NAMES)", "import numpy\nFIELDS = numpy.array([len(each) for each in NAMES])"],
    ids=["list", "array"],
)
def test_what_was_made_from_a_set_is_no_setting(tmp_path, helper):
    assert not is_sent(tmp_path, helper, "", is_known=False)


@pytest.mark.parametrize("is_known", [False, True])
def test_an_order_that_the_analyst_has_changed_is_a_setting(tmp_path, is_known):
    helper = "FIELDS = list(NAMES)" if is_known else "FIELDS = sorted(NAMES)"
    assert is_sent(tmp_path, helper, "own.FIELDS.reverse()", is_known)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1788")
def test_a_name_that_was_picked_from_a_set_is_no_setting(tmp_path):
    assert not is_sent(tmp_path, "FIELDS = list(NAMES)[0]", "", is_known=False)
