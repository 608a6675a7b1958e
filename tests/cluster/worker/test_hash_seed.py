"""A set of names has one order on every worker, so that a recipe compiles alike in every run."""

import os
import subprocess
import sys

from tests.cluster.commands import one_rank


def test_strings_hash_alike_in_every_executor(cluster, client):
    fixed = os.environ | {"PYTHONHASHSEED": "0"}
    expected = int(subprocess.check_output([sys.executable, "-c", "print(hash('phi'))"], env=fixed))
    with one_rank(cluster.address) as put:
        job = client.submit({"hash": client.array("phi").apply(lambda _: hash("phi"), shape=(), dtype=int)})
        put(0)
        assert next(job.results("hash", timeout=60)).value == expected
