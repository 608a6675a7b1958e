"""In FIPS mode, Red Hat's Python refuses BLAKE2 unless the caller says that it secures nothing."""

import subprocess
import sys

REFUSING = """
import hashlib

def blake2b(*arguments, usedforsecurity=True, real=hashlib.blake2b, **options):
    if usedforsecurity:
        raise ValueError("disabled for FIPS")
    return real(*arguments, **options)

hashlib.blake2b = blake2b
import numpy as np
import tailrace
from tailrace.protocol.arrays import index_lists, sums

def analyses(arrays):
    e = arrays["e"]
    return {"weighted": (arrays["phi"][:, :4] * np.arange(4.0)).sum(1), "fast": e[e["x"] > 0]["x"].sum()}

results = tailrace.evaluate(analyses, {"phi": np.ones((1, 9)), "e": [{"x": np.ones(3)}]})
print([own[0].value.item() for own in results.values()], sums.digest(b""), index_lists.digest(b""))
"""


def test_analyses_run_and_keep_their_digests():
    output = subprocess.check_output([sys.executable, "-c", REFUSING], text=True)
    assert output == "[6.0, 3.0] b8e1dda3ac0aa3820ad2990b cae66941d9efbd404e4d88758ea67670\n"
