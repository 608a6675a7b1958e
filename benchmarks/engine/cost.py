"""What a step costs one rank through the ADIOS2 engine, beside the C library's put and a bare copy.

Two workers take the minimum and maximum of the whole field, and each result is checked. The ways take turns
in each round. A figure is the median step of one round in ms, without its first four.

  deferred, sync   from BeginStep to the end of EndStep, with that mode of Put
  unread           as sync, but no job reads the field
"""

import argparse
import os
import shlex
import subprocess
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

import tailrace
from tailrace.native import build
from tests.cluster.native.engine import FLAGS, plugin_variable

CASES = [(4 << 10, 1), (1 << 20, 1), (48 << 20, 1), (48 << 20, 192)]
"""The bytes of a step, and its number of blocks."""
WAYS = ["copy", "put", "deferred", "sync", "unread"]
WARM_UP = 4


def extremes(arrays):
    return {"extremes": arrays["x"].min(axis=1) + 1j * arrays["x"].max(axis=1)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rounds", type=int, default=3)
    rounds = parser.parse_args().rounds
    os.environ.update(plugin_variable())
    flags = [*FLAGS, *shlex.split(f"-O2 {build.cflags()} {build.libs()}")]
    with (
        TemporaryDirectory() as folder,
        tailrace.LocalCluster(workers=2, memory_limit="4GB") as cluster,
        tailrace.Client(cluster.address) as client,
    ):
        subprocess.run(
            ["c++", Path(__file__).with_suffix(".cpp"), *flags, "-o", f"{folder}/rank"], check=True
        )
        recipe = client.submit(extremes, name="extremes")
        for size_bytes, blocks in CASES:
            medians = {way: [] for way in WAYS}
            for way in WAYS * rounds:
                command = [f"{folder}/rank", cluster.address, way, str(size_bytes), str(blocks)]
                steps_ms = np.array(subprocess.check_output(command).split(), float) / 1e3
                if way != "copy":
                    found = [result.value for result in recipe.latest().results("extremes", timeout=60)]
                    assert found == [step + 1j * step for step in range(len(steps_ms))], found
                medians[way].append(f"{np.median(steps_ms[WARM_UP:]):.3g}")
            figures = "; ".join(f"{way} {' '.join(medians[way])}" for way in WAYS)
            print(f"{size_bytes >> 10:,} KiB in {blocks}: {figures}", flush=True)


if __name__ == "__main__":
    main()
