"""The recipe behind the samples `own-code-0.5.0` and `own-code-0.6.0`. An edit would void them."""

import dataclasses
import enum
import functools
import glob
import os
import typing
from pathlib import Path

import beside
import numpy as np
from lib import physics

import tailrace

GAIN = 2.0
WEIGHTS = np.loadtxt("weights.txt")
HERE = Path(__file__).parent
CALLS = 0


@dataclasses.dataclass
class Settings:
    gain: float = 3.0


class Limits(typing.NamedTuple):
    low: float
    high: float


class Side(enum.Enum):
    INNER = 0
    OUTER = 3


class Filter:
    order = 2

    def __init__(self, width):
        self.width = width

    @property
    def area(self):
        return self.width**self.order

    def __call__(self, x):
        return x.sum() / self.area


SETTINGS, LIMITS = Settings(), Limits(1, 5)


def times(gain):
    return lambda x: gain * x.sum()


def power(x, exponent=1):
    return np.abs(x**exponent).sum()


def counted(x):
    global CALLS
    CALLS += 1
    return x[0]


def with_a_late_import(x):
    from lib.physics import moment

    return moment(x)


def add(total, now):
    return total + now, total + now


FUNCTIONS = {
    "constant": lambda x: GAIN * x.sum(),
    "closure": times(3),
    "partial": functools.partial(power, exponent=2),
    "dataclass": lambda x: SETTINGS.gain * x[0],
    "named_tuple": lambda x: x.clip(LIMITS.low, LIMITS.high).sum(),
    "enum": lambda x: x[Side.OUTER.value],
    "object": Filter(2),
    "counter": counted,
    "helper_setting": lambda x: beside.scaled(x),
    "helper_option": beside.raised,
    "helper_work_array": beside.with_work_array,
    "helper_tried": beside.logged,
    "helper_method": beside.Probe(2).read,
    "subfolder_setting": lambda x: physics.energy(x),
    "subfolder_cache": physics.moment,
    "subfolder_dataclass": physics.current,
    "subfolder_memo": physics.flux,
    "late_import": with_a_late_import,
    "file_at_the_top": lambda x: WEIGHTS @ x,
    "file_in_each_step": lambda x: np.loadtxt("gain.txt") * x[0],
    "file_beside": lambda x: np.loadtxt(HERE / "gain.txt") * x[0],
    "file_by_own_name": lambda x: np.loadtxt(Path(__file__).with_name("gain.txt")) * x[0],
    "files_by_pattern": lambda x: sum(map(np.loadtxt, sorted(glob.glob("tables/*.txt")))) * x[0],
    "environment": lambda x: float(os.environ["SAMPLE_GAIN"]) * x[0],
}

beside.GAIN = 4
beside.OPTIONS["power"] = 2
beside.logged(np.ones(4))
physics.MASS = 2.0
physics.flux(np.ones(4))


def analyses(arrays):
    u = arrays["u"]
    averages = {
        name: tailrace.time_average(u.apply(function, shape=(), dtype=float))
        for name, function in FUNCTIONS.items()
    }
    return averages | {
        "sum": tailrace.scan(add, 0.0, u[:, 0]),
        "mapped": tailrace.time_average(u.map(lambda x: GAIN * x).sum(axis=1)),
        "blocks": tailrace.time_average(u.map_blocks(lambda x: GAIN * x).sum(axis=1)),
        "file_in_the_recipe": tailrace.time_average((u * np.loadtxt("weights.txt")).sum(axis=1)),
        "lagged": tailrace.scan(add, 0.0, (u - u.lag(1)).apply(power, shape=(), dtype=float)),
        "versioned": tailrace.scan(add, 0.0, u.apply(counted, shape=(), dtype=float), version=1),
        "watched": tailrace.alert(tailrace.time_average(u), above=3)["peak"],
    }
