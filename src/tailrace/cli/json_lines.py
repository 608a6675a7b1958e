"""Strict JSON for any value that an analysis can return."""

import dataclasses
import json
import math
from collections.abc import Mapping, Set
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray


def print_json(value: object) -> None:
    print(to_json(value), flush=True)


def to_json(value: object) -> str:
    """JSON has no NaN or infinity, so they become the strings that Python's `float` and NumPy read back."""
    match value:
        case None | bool() | int() | str():
            return json.dumps(value)
        case float() | np.floating():
            return json.dumps(float(value) if math.isfinite(value) else json.dumps(float(value)))
        case complex() | np.ndarray() | np.generic() if np.iscomplexobj(value):
            return to_json({"real": np.real(value), "imag": np.imag(value)})
        case np.ndarray() if type(value) is np.ndarray and np.can_cast(value.dtype, np.float64):
            return _numbers(value)
        case np.ndarray() | np.generic():
            return to_json(value.tolist())
        case Mapping():
            members = (f"{json.dumps(str(key))}: {to_json(item)}" for key, item in value.items())
            return f"{{{', '.join(members)}}}"
        case list() | tuple() | Set():
            return f"[{', '.join(map(to_json, value))}]"
        case msgspec.Struct():
            return to_json(msgspec.structs.asdict(value))
    if dataclasses.is_dataclass(value):
        return to_json({field.name: getattr(value, field.name) for field in dataclasses.fields(value)})
    return json.dumps(repr(value))


def _numbers(array: NDArray[Any]) -> str:
    """msgspec writes floats several times faster than `json` does, but would turn NaN into null."""
    cells = array
    if not np.isfinite(array).all():
        cells = array.astype(object)
        cells[np.isnan(array)] = "NaN"
        cells[np.isposinf(array)] = "Infinity"
        cells[np.isneginf(array)] = "-Infinity"
    return msgspec.json.encode(cells.tolist()).decode()
