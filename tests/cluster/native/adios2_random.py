"""A program that makes a random legal sequence of calls to ADIOS2.

Its arguments are a seed and the engine's parameters in JSON. The ranks of `mpiexec` share out the blocks.
Without parameters, one process puts all of them into BP5 files.
"""

import json
import os
import sys
from itertools import pairwise, product

import adios2.bindings as adios2
import numpy as np

STEPS = 5
FIELDS = ("small", "cube", "large")
COLUMNS = ("e/x", "e/id")
RANK, RANKS = int(os.environ.get("PMI_RANK", 0)), int(os.environ.get("PMI_SIZE", 1))


def boxes(random, shape, most_cuts):
    """The start and the count of each block, and the number that decides its rank."""
    edges = [
        sorted({0, n, *random.integers(0, n + 1, random.integers(most_cuts + 1)).tolist()}) for n in shape
    ]
    return [
        ([start for start, _ in spans], [stop - start for start, stop in spans], random.integers(6))
        for spans in product(*map(pairwise, edges))
    ]


def blocks_of_step(random, step, fields):
    """Each block's name, type, global shape, start, count and owner, in the order in which they are put."""
    blocks = [(name, dtype, shape, *box) for name, (dtype, shape, held) in fields.items() for box in held]
    rows = [int(random.choice([0, 1, 40]))]
    for box in boxes(random, rows, 4) or [([0], [0], step)]:
        blocks += [(name, dtype, rows, *box) for name, dtype in zip(COLUMNS, ("f8", "u8"), strict=True)]
    return [blocks[place] for place in random.permutation(len(blocks))]


def put_step(random, io, engine, step, fields):
    """Returns the memory of the blocks that are still deferred. That of the others is overwritten."""
    deferred = []
    for name, dtype, shape, start, count, owner in blocks_of_step(random, step, fields):
        values = random.integers(1, 100, count).astype(dtype)
        way = random.choice(["Sync", "Deferred", "PerformPuts", "PerformDataWrite"])
        if owner % RANKS != RANK:
            continue
        variable = io.InquireVariable(name)
        variable.SetShape(shape)
        variable.SetSelection([start, count])
        engine.Put(variable, values, adios2.Mode.Sync if way == "Sync" else adios2.Mode.Deferred)
        deferred.append(values)
        if way == "Sync":
            deferred.pop().fill(0)
        elif way != "Deferred":
            getattr(engine, way)()
            while deferred:
                deferred.pop().fill(0)
    engine.Put(io.InquireVariable("time"), np.array([step / 4]), adios2.Mode.Sync)
    return deferred


def main(seed, parameters=None):
    random, adios = np.random.default_rng(int(seed)), adios2.ADIOS()
    io = adios.DeclareIO("output")
    io.SetEngine("plugin" if parameters else "BP5")
    io.SetParameters(json.loads(parameters or "{}"))
    dtypes = [*random.choice(["f4", "f8", "c16", "i2", "i8", "u1"], 2), "f8"]
    # BP5 leaves a deferred block in the program's memory only if it has 4 MiB.
    forms = zip(FIELDS, dtypes, ([7, 5], [3, 4, 2], [1 << 20]), (3, 1, 1), strict=True)
    fields = {name: (dtype, shape, boxes(random, shape, cuts)) for name, dtype, shape, cuts in forms}
    for name, (dtype, shape, *_) in (fields | {"e/x": ("f8", [1]), "e/id": ("u8", [1])}).items():
        io.DefineVariable(name, np.empty(1, dtype), shape, [0] * len(shape), shape)
    io.DefineVariable("time", np.empty(1))

    style = ["one file", "appends", "files", "files without steps"][int(seed) % 4]
    if style == "appends":
        io.Open("0.bp", adios2.Mode.Write).Close()
    for step in range(STEPS):
        if style == "appends":
            engine = io.Open("0.bp", adios2.Mode.Append)
        elif step == 0 or style != "one file":
            engine = io.Open(f"{step}.bp", adios2.Mode.Write)
        if style != "files without steps":
            engine.BeginStep()
        deferred = put_step(random, io, engine, step, fields)
        if style != "files without steps":
            engine.EndStep()
        if step == STEPS - 1 or style != "one file":
            engine.Close()
        for values in deferred:
            values.fill(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
