"""Arrays of other libraries that offer only DLPack, which `np.asarray` does not look for."""

from typing import Any

import numpy as np


def readable(given: Any) -> Any:
    """Returns a NumPy view of an object that offers only DLPack, and any other object as it is.

    A library's own `__array__` comes first, because it also covers what DLPack cannot express.
    """
    return (
        np.from_dlpack(given) if hasattr(given, "__dlpack__") and not hasattr(given, "__array__") else given
    )
