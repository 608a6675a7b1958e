"""Pickling by cloudpickle, with any bytecode marked by its Python's version. See `protocol.pythons`."""

import io
import marshal
import pickle
from collections import ChainMap
from collections.abc import Callable
from types import CodeType
from typing import Any

import cloudpickle

from tailrace.executor.copies.pickler import ByValuePickler
from tailrace.protocol import pythons


def _reduce_code(code: CodeType) -> tuple[Callable[..., CodeType], tuple[Any, ...]]:
    # Later formats of marshal depend on reference counts, so equal code would not give equal bytes.
    # This format lacks some kinds of constant, such as the slices of Python 3.14, so pickle takes those.
    return pythons.load_code, (pythons.VERSION, marshal.dumps(code.replace(co_consts=()), 2), code.co_consts)


class Pickler(ByValuePickler):
    dispatch_table = ChainMap({CodeType: _reduce_code}, cloudpickle.Pickler.dispatch_table)


def dumps(value: Any, buffer_callback: Callable[[pickle.PickleBuffer], bool] | None = None) -> bytes:
    """In place of `cloudpickle.dumps`, for whatever another process will open."""
    file = io.BytesIO()
    Pickler(file, 5, buffer_callback).dump(value)
    return file.getvalue()
