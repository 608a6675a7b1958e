"""Arrays of other libraries that offer only DLPack, which `np.asarray` does not look for."""

from typing import Any

import numpy as np


def readable(given: Any) -> Any:
    """Returns a NumPy view of an object that offers only DLPack, and any other object as it is.

    A library's own `__array__` comes first, because it also covers what DLPack cannot express.
    """
    if not hasattr(given, "__dlpack__") or hasattr(given, "__array__"):
        return given
    try:
        return np.from_dlpack(given)
    except (BufferError, RuntimeError) as error:
        raise TypeError(
            f"NumPy cannot read this {type(given).__name__} through DLPack ({error}): "
            "give a copy in host memory, with a dtype that NumPy has"
        ) from error
