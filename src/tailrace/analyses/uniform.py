"""The arrays with which large states begin."""

from functools import partial
from typing import Any, SupportsIndex

import numpy as np

from tailrace.graph.blockwise.calls import Chunking
from tailrace.graph.blockwise.scans import Initial, Turnover


class Uniform(np.ndarray[Any, Any]):
    """An array whose elements are all one value. It takes no memory, even when it is copied or pickled."""

    def __deepcopy__(self, memo: Any) -> Any:
        return super().__deepcopy__(memo) if any(self.strides) else self

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        if any(self.strides) or not self.size:
            return np.asarray(self).__reduce_ex__(protocol)
        return uniform, (self.flat[0], self.shape)


def uniform(value: np.generic, shape: tuple[int, ...]) -> Uniform:
    return np.broadcast_to(value, shape).view(Uniform)


def zeros(like: Chunking, turnover: Turnover | None = None) -> Initial:
    """They take no memory."""
    return Initial(partial(uniform, like.dtype.type(0)), like, turnover)
