"""However an analyst uses a helper module, the executors give the answers of the analyst's own process."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

import tailrace


@pytest.mark.parametrize(
    ("way", "layout", "place"),
    [
        ("evaluate", "folder", "inside"),
        ("dict", "folder", "inside"),
        ("function", "package", "top"),
        ("file", "beside", "inside"),
        ("file", "folder", "top"),
        ("file", "folder", "inside"),
    ],
)
def test_the_answers_are_those_of_the_analysts_process(tmp_path, way, layout, place):
    def answers(way, address=""):
        command = [
            sys.executable,
            Path(__file__).with_name("analyst.py"),
            tmp_path,
            address,
            way,
            layout,
            place,
        ]
        return json.loads(subprocess.check_output(command))

    expected = answers("eager")
    with tailrace.LocalCluster(1, "8GB") as cluster:
        assert answers(way, cluster.address) == expected
