"""Each open bug's case, on real processes, as an expected failure.

`open_bugs.txt` has a line for each case: the bug, whether it shows `always` or by `chance`, and the script
with its arguments. A script exits with `FAULT` while its bug shows, and with 0 once that is cured. One that
crashes or hangs has shown nothing, and fails its test.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.known.cases.common import FAULT
from tests.system import ROOT, lacking, need

CASES = Path(__file__).with_name("cases")
LIMIT_S = 420


def open_bugs():
    for line in Path(__file__).with_name("open_bugs.txt").read_text().splitlines():
        bug, shows, script, *arguments = line.split()
        expected = pytest.mark.xfail(strict=shows == "always", raises=AssertionError, reason=f"bug {bug}")
        yield pytest.param(script, arguments, id="-".join([bug, *arguments]), marks=expected)


@pytest.mark.timeout(2 * LIMIT_S)
@pytest.mark.parametrize(("script", "arguments"), list(open_bugs()))
def test_the_promise_holds(script, arguments, tmp_path):
    if "It needs root." in " ".join((CASES / script).read_text().split()):
        need("ip", "nft", "tc", "nsenter", "unshare")
        if os.geteuid() or subprocess.call(["unshare", "--net", "--mount", "true"]):
            lacking("root, to make network namespaces")
    command = ["timeout", "--kill-after=20", str(LIMIT_S), sys.executable, CASES / script, *arguments]
    environment = os.environ | {"PYTHONPATH": str(ROOT)}
    code = subprocess.call(command, cwd=tmp_path, env=environment, stdin=subprocess.DEVNULL)
    if code not in (0, FAULT):
        pytest.fail(f"the case has no verdict, and exited with {code}")
    assert code == 0
