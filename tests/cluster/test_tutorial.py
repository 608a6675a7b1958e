"""The tutorial's two scripts, as they stand in the page."""

import re
import subprocess
import sys
from pathlib import Path

import tailrace

PAGE = Path(__file__).parents[2] / "docs" / "tutorial.md"


def test_the_scripts_do_what_the_page_says(tmp_path):
    for code, name in re.findall(r"```python\n(# (\w+\.py)\n.*?)```", PAGE.read_text(), re.DOTALL):
        (tmp_path / name).write_text(code)
    with tailrace.LocalCluster(workers=2) as cluster:
        (tmp_path / "run.json").symlink_to(cluster.address)
        with subprocess.Popen(
            [sys.executable, "ripple.py"], cwd=tmp_path, stdout=subprocess.PIPE, text=True
        ) as ranks:
            followed = subprocess.check_output(
                [sys.executable, "follow.py"], cwd=tmp_path, text=True, timeout=120
            )
            closed = ranks.communicate(timeout=60)[0]
    assert closed.count("accepted=40, skipped=0, undelivered=[]") == 2
    assert re.findall(r"^step (\d+):", followed, re.MULTILINE) == [str(step) for step in range(31, 40)]
    assert "the largest growth rate was" in followed
