"""Chooses the plots that fit a result's value, and cuts the value down to what a screen can show."""

import dataclasses
import reprlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import islice
from typing import Any, Literal, NamedTuple, TypeAlias

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from tailrace.analyses.values import PCA, Alert

CURVE_POINTS = 1024
IMAGE_SIDE = 256
MOST_LINES = 8
MOST_PLOTS = 4
MOST_BARS = 32
LOG_DECADES = 3
NOT_FINITE = 255
"""The pixel for NaN and infinity. Those below it run from an image's `low` to its `high`."""


class Line(Struct, frozen=True):
    name: str
    values: list[float]


class Lines(Struct, frozen=True, tag=True):
    kind: Literal["series", "curve", "spectrum"]
    """A series runs over steps, and the others over an index. A spectrum's values are logarithms."""
    title: str
    x: list[int]
    lines: list[Line]
    marked: list[tuple[int, int]] = []


class Bars(Struct, frozen=True, tag=True):
    title: str
    shares: list[float]


class Image(Struct, frozen=True, tag=True):
    title: str
    rows: int
    pixels: bytes
    low: float
    high: float


class Words(Struct, frozen=True, tag=True):
    title: str
    text: str


Plot: TypeAlias = Lines | Bars | Image | Words


class Drawing(NamedTuple):
    summary: str
    numbers: dict[str, float]
    """What to plot over the steps."""
    plots: list[Plot]


def number(value: complex) -> str:
    return f"{value:.4g}"


@np.errstate(all="ignore")
def summary(value: object) -> str:
    if isinstance(value, Alert):
        state = f"FIRED in {value.count} cell{'s' * (value.count != 1)}" if value.fired else "quiet"
        return f"{state}, peak {number(value.peak)} at {value.index}"
    if isinstance(value, PCA):
        shares = " ".join(f"{share:.0%}" for share in value.explained_variance_ratio[:MOST_LINES])
        return f"variance {shares} of {value.n_samples:,} samples"
    return "; ".join(f"{name} {_describe(part)}".strip() for name, part in _parts(value))


@np.errstate(all="ignore")
def draw(value: object) -> Drawing:
    if isinstance(value, Alert):
        return Drawing(summary(value), {"peak": float(value.peak)}, [])
    if isinstance(value, PCA):
        return Drawing(summary(value), {}, _pca(value))
    numbers: dict[str, float] = {}
    plots: list[Plot] = []
    for name, part in _parts(value):
        if not isinstance(part, np.ndarray) or not part.size:
            plots.append(Words(name, _describe(part)))
            continue
        if part.dtype.kind == "c":
            name = f"magnitude of {name}" if name else "magnitude"
        if part.size == 1:
            numbers[name] = _real(part).item()
        else:
            plots.append(_array(name, part.squeeze()))
    return Drawing(summary(value), numbers, plots[:MOST_PLOTS])


def series(history: Sequence[tuple[int, Mapping[str, float]]], marked: list[tuple[int, int]]) -> Lines:
    """A step without a number leaves a gap."""
    names = dict.fromkeys(name for _, numbers in reversed(history) for name in numbers)
    lines = [
        Line(name, [numbers.get(name, np.nan) for _, numbers in history])
        for name in islice(names, MOST_LINES)
    ]
    return Lines("series", "", [step for step, _ in history], lines, marked)


def _parts(value: object) -> Iterable[tuple[str, object]]:
    return islice(_walk("", value, depth=3), MOST_LINES)


def _walk(name: str, value: object, depth: int) -> Iterator[tuple[str, object]]:
    """The named leaves of nested containers, with numbers as arrays."""
    items: Iterable[tuple[object, object]]
    if isinstance(value, list) and all(isinstance(item, int | float | np.number) for item in value):
        value = np.asarray(value)
    if depth and isinstance(value, Mapping):
        items = value.items()
    elif depth and isinstance(value, tuple | list):
        items = zip(getattr(value, "_fields", range(len(value))), value, strict=True)
    elif depth and dataclasses.is_dataclass(value):
        items = ((field.name, getattr(value, field.name)) for field in dataclasses.fields(value))
    else:
        if isinstance(value, int | float | complex) or hasattr(value, "__array__"):
            array = np.asarray(value)
            value = array if array.dtype.kind in "biufc" else reprlib.repr(value)
        yield name, value
        return
    for key, item in items:
        yield from _walk(f"{name}.{key}" if name else str(key), item, depth - 1)


def _describe(part: object) -> str:
    if not isinstance(part, np.ndarray):
        return part[:200] if isinstance(part, str) else reprlib.repr(part)
    if part.size == 1:
        return f"{part.item():.7g}" if part.dtype.kind in "fc" else str(part.item())
    described = f"{' x '.join(map(str, part.shape))} {part.dtype}"
    values = abs(part) if part.dtype.kind == "c" else part
    if not (finite := np.isfinite(values)).all():
        values = values[finite]
        described += f", {part.size - values.size} not finite,"
    if not values.size:
        return described.rstrip(",")
    return f"{described} from {number(values.min().item())} to {number(values.max().item())}"


def _real(array: NDArray[Any]) -> NDArray[np.float64]:
    return np.asarray(abs(array) if array.dtype.kind == "c" else array, np.float64)


def _array(title: str, array: NDArray[Any]) -> Plot:
    if array.ndim > 2:
        middle = tuple(length // 2 for length in array.shape[2:])
        return _image(f"{title} plane [:, :, {', '.join(map(str, middle))}]".strip(), array[:, :, *middle])
    return _image(title, array) if array.ndim == 2 else _curve(title, _real(array))


def _curve(title: str, values: NDArray[np.float64]) -> Lines:
    """A long curve keeps the extremes of each stretch, so that no spike disappears."""
    x = np.arange(values.size)
    if values.size > CURVE_POINTS:
        width = -(-values.size // (CURVE_POINTS // 2))
        stretches = np.pad(values, (0, -values.size % width), "edge").reshape(-1, width)
        x = np.union1d(x[::width] + stretches.argmin(axis=1), x[::width] + stretches.argmax(axis=1))
    shown = values[x]
    positive = shown[shown > 0]
    if positive.size and not (shown < 0).any() and positive.max() > positive.min() * 10**LOG_DECADES:
        return Lines("spectrum", title, x.tolist(), [Line("", np.log10(shown).tolist())])
    return Lines("curve", title, x.tolist(), [Line("", shown.tolist())])


def _image(title: str, array: NDArray[Any]) -> Image:
    """Values of both signs get a scale with zero in the middle."""
    plane = _real(array[tuple(slice(None, None, -(-length // IMAGE_SIDE)) for length in array.shape)])
    finite = np.isfinite(plane)
    low, high = (float(plane[finite].min()), float(plane[finite].max())) if finite.any() else (0.0, 0.0)
    if low < 0 < high:
        low, high = -max(-low, high), max(-low, high)
    levels = (plane / 2 - low / 2) / (high / 2 - low / 2 or 1) * (NOT_FINITE - 1)
    pixels = np.where(finite, levels.round(), NOT_FINITE).astype(np.uint8)
    return Image(title, len(plane), pixels.tobytes(), low, high)


def _pca(value: PCA) -> list[Plot]:
    bars = Bars("share of the variance", value.explained_variance_ratio[:MOST_BARS].tolist())
    if value.components is None:
        return [bars]
    modes = [mode.real.reshape(value.feature_shape).squeeze() for mode in value.components[: MOST_PLOTS - 1]]
    real = " (real part)" * (value.components.dtype.kind == "c")
    if modes[0].ndim > 1:
        return [bars, *(_array(f"mode {rank}{real}", mode) for rank, mode in enumerate(modes))]
    x = np.arange(0, modes[0].size, -(-modes[0].size // CURVE_POINTS))
    lines = [Line(f"mode {rank}", _real(mode.ravel()[x]).tolist()) for rank, mode in enumerate(modes)]
    return [bars, Lines("curve", real.strip(), x.tolist(), lines)]
