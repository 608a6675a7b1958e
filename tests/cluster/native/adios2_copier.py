"""Repeats the ADIOS2 calls that wrote some files, as one of several ranks, and with another engine.

PyPI's openPMD has a private copy of ADIOS2, which can load no plugin. So it writes files, and this plays them.
The arguments are the engine's parameters in JSON, and the files. The ranks take the blocks in turn.
"""

import json
import os
import sys

import adios2
import numpy as np

RANK, RANKS = int(os.environ["PMI_RANK"]), int(os.environ["PMI_SIZE"])


def numbers(text):
    return [int(number) for number in text.split(",")]


def copy_step(source, io, engine):
    engine.begin_step()
    for name in source.available_attributes():
        io.remove_attribute(name)
        value = source.read_attribute(name)
        io.define_attribute(name, value if isinstance(value, str | list) else np.atleast_1d(value))
    for name, description in source.available_variables().items():
        shape, stored = numbers(description["Shape"]), source.inquire_variable(name)
        for number, block in enumerate(source.engine.blocks_info(name, source.current_step())):
            start, count = numbers(block["Start"]), numbers(block["Count"])
            values = source.read(stored, start, count)
            variable = io.inquire_variable(name) or io.define_variable(name, values, shape, start, count)
            variable.set_shape(shape)
            variable.set_selection([start, count])
            if number % RANKS == RANK:
                engine.put(variable, values, adios2.bindings.Mode.Sync)
    engine.end_step()


adios = adios2.Adios()
for path in sys.argv[2:]:
    io = adios.declare_io(path)
    io.set_engine("plugin")
    io.set_parameters(json.loads(sys.argv[1]))
    with adios2.Stream(path, "r") as source, io.open("unused", adios2.bindings.Mode.Write) as engine:
        for _ in source.steps():
            copy_step(source, io, engine)
