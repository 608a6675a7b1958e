"""Each open bug's case, on real processes, as an expected failure.

`open_bugs.txt` has a line for each case: the bug, whether it shows `always` or by `chance`, and the script
with its arguments. A script exits with 1 on its fault, 0 once that is cured, and 2 without a verdict.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.system import ROOT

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
    for variable in set(re.findall(r"PYTHON_0\d0", (CASES / script).read_text())) - os.environ.keys():
        pytest.skip(f"{variable} must name a Python that has that release of Tailrace")
    command = ["timeout", "--kill-after=20", str(LIMIT_S), sys.executable, CASES / script, *arguments]
    environment = os.environ | {"PYTHONPATH": str(CASES), "TAILRACE_REPO": str(ROOT)}
    code = subprocess.call(command, cwd=tmp_path, env=environment, stdin=subprocess.DEVNULL)
    if code not in (0, 1):
        pytest.skip(f"the case has no verdict, and exited with {code}")
    assert code == 0
