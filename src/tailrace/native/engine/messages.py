"""What the plugin says about each of the program's calls to ADIOS2."""

from collections.abc import Iterator, Mapping
from itertools import accumulate
from operator import mul
from typing import Any, Literal, TypeAlias

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from tailrace.native import structs

GLOBAL_ARRAY, GLOBAL_VALUE, LOCAL_VALUE = (
    f"ShapeID::{kind}" for kind in ("GlobalArray", "GlobalValue", "LocalValue")
)
TEXT = "string"
_DTYPES = {
    "char": "int8",
    "float": "float32",
    "double": "float64",
    "float complex": "complex64",
    "double complex": "complex128",
    "long double": "longdouble",
}


def dtype_of(adios_type: str) -> np.dtype[Any]:
    return np.dtype(_DTYPES.get(adios_type, adios_type.removesuffix("_t")))


class Call(Struct, tag=True, tag_field="call"):
    engine: int
    """It tells apart the engines that a process has open."""


class Open(Call):
    parameters: dict[str, str]
    io: str
    """The name of the program's IO object."""
    appends: bool


class Put(Call):
    name: str
    type: str
    kind: str
    start: tuple[int, ...]
    count: tuple[int, ...]
    memory_start: tuple[int, ...]
    memory_count: tuple[int, ...]
    """The shape of the program's array with its ghost cells. It is empty if there are none."""
    order: Literal["C", "F"]
    address: int
    is_on_host: bool

    def view(self) -> NDArray[Any]:
        """The program's own elements, read-only and not copied."""
        if not self.is_on_host:
            raise ValueError(f"{self.name!r} is in a GPU's memory, and the engine reads only the host's")
        dtype = dtype_of(self.type)
        count = () if self.kind in (GLOBAL_VALUE, LOCAL_VALUE) else self.count
        fastest_first = slice(None, None, 1 if self.order == "F" else -1)
        lengths = (self.memory_count or count)[fastest_first]
        strides = tuple(accumulate(lengths, mul, initial=dtype.itemsize))[:-1][fastest_first]
        offset = sum(map(mul, self.memory_start, strides))
        return structs.Memory(dtype.str, count, strides, offset).at(self.address, self.name)


class Attribute(Struct):
    type: str
    value: list[str] | str
    """Texts, or the bytes of numbers in hexadecimal."""


class VariableDefinition(Struct):
    type: str
    kind: str
    shape: tuple[int, ...]


class EndStep(Call):
    variables: dict[str, VariableDefinition]
    attributes: dict[str, Attribute]
    file: str
    """The name that the program has opened, which a plugin cannot learn earlier. It is empty if unknown."""
    is_begun: bool
    is_ended: bool
    """Whether the program has called `BeginStep`, and `EndStep`. It may only have closed its file."""


class Close(Call):
    pass


AnyCall: TypeAlias = Open | Put | EndStep | Close


class Attributes(Mapping[str, Any]):
    """The attributes under a path. Each is a sequence, even if it has one value."""

    def __init__(self, encoded: dict[str, Attribute], path: str = "") -> None:
        self._encoded, self._path = encoded, path

    def under(self, path: str) -> "Attributes":
        return Attributes(self._encoded, f"{self._path}{path}/")

    def first(self, name: str, default: Any = None) -> Any:
        return self.get(name, [default])[0]

    def __getitem__(self, name: str) -> Any:
        attribute = self._encoded[self._path + name]
        if isinstance(attribute.value, list):
            return attribute.value
        return np.frombuffer(bytes.fromhex(attribute.value), dtype_of(attribute.type))

    def __iter__(self) -> Iterator[str]:
        return (name.removeprefix(self._path) for name in self._encoded if name.startswith(self._path))

    def __len__(self) -> int:
        return sum(1 for _ in self)
