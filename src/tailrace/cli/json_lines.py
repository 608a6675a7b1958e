"""Strict JSON for any value that an analysis can return."""

import dataclasses
import json
import math
from collections.abc import Mapping, Set

import msgspec
import numpy as np


def print_json(value: object) -> None:
    print(json.dumps(jsonable(value), allow_nan=False), flush=True)


def jsonable(value: object) -> object:
    """JSON has no NaN or infinity, so they become the strings that Python's `float` and NumPy read back."""
    match value:
        case complex() | np.complexfloating():
            return {"real": jsonable(value.real), "imag": jsonable(value.imag)}
        case np.ndarray() if value.dtype.kind == "c":
            return {"real": jsonable(value.real), "imag": jsonable(value.imag)}
        case np.ndarray() if value.dtype.kind in "biuf" and value.itemsize <= 8 and np.isfinite(value).all():
            return value.tolist()
        case float() | np.floating():
            return float(value) if math.isfinite(value) else json.dumps(float(value))
        case np.ndarray() | np.generic():
            return jsonable(value.tolist())
        case None | bool() | int() | str():
            return value
        case Mapping():
            return {str(key): jsonable(item) for key, item in value.items()}
        case list() | tuple() | Set():
            return list(map(jsonable, value))
        case msgspec.Struct():
            return jsonable(msgspec.structs.asdict(value))
    if dataclasses.is_dataclass(value):
        return jsonable({field.name: getattr(value, field.name) for field in dataclasses.fields(value)})
    return repr(value)
