from typing import Any

from numpy.typing import NDArray

def gather(source: NDArray[Any], piece: memoryview, gap: int, offset: int, /) -> bool: ...
