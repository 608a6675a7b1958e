"""An analyst's process, which writes the cases into files, and prints what one way of running them gives.

python analyst.py FOLDER ADDRESS WAY LAYOUT PLACE

WAY is `eager` for plain NumPy, `evaluate`, `dict` for a job of analyses, `function` for a recipe that is
submitted from Python, or `file` for one of `tailrace submit`. PLACE is where the analyst changes the helper:
at the `top` of the file, or `inside` of `analyses`. The names of cases may follow.
"""

import json
import re
import runpy
import sys
from pathlib import Path
from textwrap import indent

import numpy as np
from cases import CASES

import tailrace
from tailrace.cli.recipe_file import load_recipe

LAYOUTS = {"beside": "{}", "folder": "lib.{}", "package": "pack.{}"}
HEAD = """from functools import partial
import dask, numpy as np, tailrace
def scan(f, first, x): return tailrace.scan(f, first, x) if hasattr(x, "apply") else f(first, x)[1]
def number(x, f): return x.apply(f, shape=(1,), dtype=float) if hasattr(x, "apply") else f(x)
def thing(x, f): return x.map(dask.delayed(f)) if hasattr(x, "apply") else f(x)
"""


class Eager(np.ndarray):
    """Stands for a virtual array, and computes at once."""

    def map_blocks(self, function, dtype, **options):
        return function(self, **options)

    def map(self, function, elementwise):
        return function(self)


def write(folder, layout, place, names):
    """Each case has modules of its own, so all can be in one recipe."""
    top, inside = [HEAD], []
    for name in names:
        case, helper, other = (
            CASES[name],
            LAYOUTS[layout].format(f"h_{name}"),
            f"other_{name}",
        )
        spelt = {"H": helper, "OTHER": other}
        helper_text, change, call, later, other_text = (
            re.sub(r"\b(H|OTHER)\b", lambda found, spelt=spelt: spelt[found[0]], text) for text in case
        )
        (file := folder / f"{helper.replace('.', '/')}.py").parent.mkdir(exist_ok=True)
        file.write_text(helper_text)
        if layout == "package":
            file.with_name("__init__.py").touch()
        (folder / f"{other}.py").write_text(other_text)
        top += [f"import {helper}, {other}", change * (place == "top")]
        inside += [change * (place == "inside"), f"out[{name!r}] = {call}", later]
    body = "\n".join(["u, out = arrays['u'], {}", *inside, "return out"])
    (path := folder / "study.py").write_text("\n".join([*top, "def analyses(arrays):", indent(body, "    ")]))
    return path


def answers(path, address, way):
    if way == "file":
        analyses = load_recipe(path).recipe
    else:
        sys.path.insert(0, str(path.parent))
        analyses = runpy.run_path(str(path))["analyses"]
    if way == "eager":
        return analyses({"u": np.ones(1).view(Eager)})
    if way == "evaluate":
        return {name: _shown(r) for name, (r,) in tailrace.evaluate(analyses, {"u": np.ones((1, 1))}).items()}
    arrays = {"u": tailrace.Block((1,), (0,), (1,), "float64")}
    with (
        tailrace.Client(address) as client,
        tailrace.Bridge(address, rank=0, size=1, arrays=arrays) as bridge,
    ):
        job = client.submit(analyses(client.arrays(timeout=120)) if way == "dict" else analyses)
        try:
            assert bridge.wait_for_analysis(120)
            readers = {name: job.results(name, timeout=120) for name in job.analyses}
            bridge.put({"u": np.ones(1)})
            return {name: _shown(next(reader)) for name, reader in readers.items()}
        finally:
            job.cancel()


def _shown(result):
    return result.value if result.status == "ok" else result.reason


if __name__ == "__main__":
    folder, address, way, layout, place, *names = sys.argv[1:]
    names = names or list(CASES)
    found = answers(write(Path(folder), layout, place, names), address, way)
    print(json.dumps({name: np.ravel(value)[0].item() for name, value in found.items()}))
