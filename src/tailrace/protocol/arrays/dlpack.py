"""Arrays of other libraries that lie on a device or offer only DLPack, which `np.asarray` cannot read."""

from typing import Any

import numpy as np

HOST_DEVICES = (1, 3, 11)
"""DLPack's numbers for plain memory, and for the pinned memory of CUDA and ROCm."""


def is_on_device(given: Any) -> bool:
    try:
        return given.__dlpack_device__()[0] not in HOST_DEVICES
    except (AttributeError, BufferError):  # JAX raises the second for an array that is on several devices.
        return False


def readable(given: Any) -> Any:
    """Returns a NumPy array for such an object, and any other object as it is.

    On the host a library's own `__array__` comes first, because it also covers what DLPack cannot express.
    """
    if not hasattr(given, "__dlpack__"):
        return given
    try:
        if is_on_device(given):
            return np.from_dlpack(given, device="cpu")
        return given if hasattr(given, "__array__") else np.from_dlpack(given)
    except (BufferError, RuntimeError, TypeError) as error:
        raise TypeError(
            f"NumPy cannot read this {type(given).__name__} through DLPack ({error}): "
            "give a copy in host memory, with a dtype that NumPy has"
        ) from error
