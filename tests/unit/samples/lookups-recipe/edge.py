"""States that hang on an Enum, a list, a memo and looked-up modules. `library` belongs on PYTHONPATH."""

import dataclasses
import enum
from importlib import import_module
from importlib.util import find_spec

import memo

import tailrace


class Species(enum.Enum):
    HYDROGEN = 1


@dataclasses.dataclass
class Settings:
    species: Species = Species.HYDROGEN


SETTINGS = Settings()
PROBES = [0, 1]
PLUGIN = "plugin"
LEVEL = memo.factor(4)


def member(u):
    return SETTINGS.species.value


def listed(u):
    return len(u[PROBES])


def on_path(u):
    return import_module("model").GAIN


def partly_imported(u):
    return import_module("model").GAIN * import_module("memo").factor(4)


def searched(u):
    return bool(find_spec("model"))


def beside(u):
    try:
        return import_module("optional").GAIN
    except ImportError:
        return 1


def named_by_variable(u):
    return 100 if find_spec(PLUGIN) else 1


def analyses(arrays):
    functions = member, listed, on_path, partly_imported, searched, beside, named_by_variable, memo.remembered
    now = {f.__name__: arrays["u"].apply(f, shape=(), dtype=float) for f in functions}
    return {name: tailrace.time_average(value) for name, value in now.items()}
