"""Chooses the plots that fit a result's value. `static/plots.js` names a drawer for each type here."""

from collections.abc import Mapping
from itertools import islice
from typing import Any, Literal, NamedTuple, TypeAlias

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from tailrace.analyses.values import PCA, Alert
from tailrace.client.columns import fields_of
from tailrace.dashboard.views import thinning
from tailrace.dashboard.views.axes import Legend, PlotAxis
from tailrace.dashboard.views.values import coordinate, counted, describe, members, summary, tabulated
from tailrace.protocol.arrays.labels import FREQUENCY
from tailrace.protocol.arrays.row_tables import FOUND, RowTable

CURVE_POINTS = 2048
IMAGE_CELLS = 256 * 256
IMAGE_SIDE = 1024
WATERFALL_ROWS = 256
MOST_NUMBERS = 32
MOST_ARRAYS = 8
MOST_BARS = 32
MOST_MODES = 8
LOG_DECADES = 3
"""A curve with no negative value gets a logarithmic scale if it spans more decades than this."""
NO_LEGEND = Legend()
TRIGGERED = "triggered"
"""The series of an analysis that captures."""


class Line(Struct, frozen=True):
    name: str
    values: NDArray[Any]
    errors: NDArray[Any] | None = None
    """How far a band reaches to each side of the values. NaN leaves a gap in the band."""


class Lines(Struct, frozen=True, tag=True):
    kind: Literal["series", "curve"]
    """A series runs over steps, and a curve along an axis of one step's value."""
    title: str
    x: PlotAxis
    lines: list[Line]
    logarithmic: bool = False
    """Whether a logarithmic scale suits the values. The viewer has the last word."""
    fired: list[tuple[int, int]] = []
    """The first and last steps of each stretch in which an alert fired."""
    thinned: str = ""
    """How it differs from the result's own numbers, if it does. A saved file says so."""


class Bars(Struct, frozen=True, tag=True):
    title: str
    shares: list[float]


class Mark(Struct, frozen=True):
    """Where an alert fired, in the coordinates of a picture."""

    name: str
    x: float
    y: float


class Image(Struct, frozen=True, tag=True):
    kind: Literal["picture", "waterfall"]
    """A picture shows one step. A waterfall has a curve for each column."""
    title: str
    y: PlotAxis
    x: PlotAxis
    values: NDArray[Any]
    block: tuple[int, ...] = (1, 1)
    """How many rows and columns of the result each value stands for."""
    logarithmic: bool = False
    marks: list[Mark] = []
    thinned: str = ""
    """As in `Lines`."""
    plane: list[PlotAxis] = []
    """If it is one plane of an array with more axes: each further axis, with the plane's one coordinate."""
    member: str | None = None
    """That array's title. The page keeps a plane's tile by this, since the plane's own title may move."""


class WaterfallImage(Image, frozen=True, kw_only=True):
    """Each column stands for the steps from its `x` to its `last_steps`."""

    last_steps: NDArray[np.int64]
    counts: NDArray[np.int64]
    """How many curves each column holds the extremes of. It is 0 where the steps had no value."""


class Words(Struct, frozen=True, tag=True):
    title: str
    text: str


Plot: TypeAlias = Lines | Bars | Image | Words


class Band(NamedTuple):
    """A curve as one column of a waterfall."""

    axis: PlotAxis
    """The axis of the whole curve."""
    values: NDArray[Any]
    length: int
    """How many points of the curve each value stands for."""

    @property
    def y(self) -> PlotAxis:
        return _thinned(self.axis, self.length)


class Drawing(NamedTuple):
    """All that the page shows of one step's value."""

    summary: str
    numbers: dict[str, float]
    """What to plot over the steps."""
    plots: list[Plot]
    left_out: str = ""
    """What the value has beyond the limits above, in words."""
    bands: dict[str, Band] = {}
    """By the title of their curves."""
    errors: dict[str, float] = {}
    """The error of each of the `numbers` that has one."""

    @property
    def size_bytes(self) -> int:
        arrays: list[NDArray[Any]] = []
        for plot in self.plots:
            if isinstance(plot, Lines):
                arrays += [plot.x.values, *(line.values for line in plot.lines)]
                arrays += [line.errors for line in plot.lines if line.errors is not None]
            elif isinstance(plot, Image):
                arrays += [plot.x.values, plot.y.values, plot.values]
        return sum(array.nbytes for array in arrays)

    def of_one_step(self, shift: Mapping[str, float]) -> "Drawing":
        """Its plots where a moving window is on that step. The bands are left to the waterfalls."""
        return self._replace(plots=[_shifted(plot, shift) for plot in self.plots], bands={})


def _shifted(plot: Plot, shift: Mapping[str, float]) -> Plot:
    def moved(axis: PlotAxis) -> PlotAxis:
        if not (axis.moves and axis.name in shift):
            return axis
        return structs.replace(axis, values=axis.values + shift[axis.name], is_shifted=True)

    sides = {side: moved(axis) for side, axis in structs.asdict(plot).items() if isinstance(axis, PlotAxis)}
    plot = structs.replace(plot, **sides)
    if isinstance(plot, Image) and plot.member is not None:
        return _as_plane(plot, plot.member, [moved(axis) for axis in plot.plane])
    return plot


def _as_plane(picture: Image, member: str, plane: list[PlotAxis]) -> Image:
    places = ", ".join(f"{axis.name} = {coordinate(axis.values[0].item())}" for axis in plane)
    return structs.replace(picture, title=f"{member} at {places}".strip(), plane=plane, member=member)


@np.errstate(all="ignore")
def draw(value: object, legend: Legend = NO_LEGEND, whole: bool = True) -> Drawing:
    """Draws one step's value. Without `whole`, only its numbers and bands are sure to be filled in."""
    if legend.captures:
        began = value is not None
        return Drawing(
            "a capture was triggered" if began else "no new capture", {TRIGGERED: float(began)}, []
        )
    if isinstance(value, Alert):
        return Drawing(summary(value) if whole else "", {"peak": float(value.peak)}, [])
    if isinstance(value, PCA):
        return _pca(value, legend) if whole else Drawing("", {}, [])
    if isinstance(value, RowTable):
        table: list[Plot] = [Words("", tabulated(value))] if whole else []
        return Drawing(summary(value), {"particles": value.rows}, table)
    if FREQUENCY in legend.labels:
        value, legend = _along_frequency(value, legend)
    parts = list(members(value))
    errors = _errors_of_means(dict(parts))
    numbers: dict[str, float] = {}
    errors_of_numbers = {}
    others: list[tuple[str, object]] = []
    for name, part in parts:
        if isinstance(part, np.ndarray) and part.size == 1:
            title, number = _drawable(name, part)
            numbers[title] = float(number.item())
            if name in errors:
                errors_of_numbers[title] = float(errors[name].item())
        else:
            others.append((name, part))
    plots: list[Plot] = []
    bands = {}
    flags = (part for name, part in others if name == FOUND and isinstance(part, np.ndarray))
    found = next((part for part in flags if part.dtype == bool), None)
    for name, part in others[:MOST_ARRAYS]:
        if not isinstance(part, np.ndarray) or not part.size:
            plots.append(Words(name, describe(part)))
            continue
        if part.dtype.kind in "iu" and part.ndim == 1:
            is_real = found if found is not None and found.shape == part.shape else np.ones(part.shape, bool)
            if (abs(part.astype(float)) >= 2**53).any():  # A plot, and so its CSV file, would round an id.
                plots.append(Words(name, tabulated(RowTable({name: part[is_real]}))))
                continue
            part = part if found is None else np.where(is_real, part, np.nan)
        title, array = _drawable(legend.title(name), part)
        array, axes = legend.arrange(name, array)
        if whole and name in errors and array.ndim == 1:
            plots.append(_curves(title, axes[0], {"": array}, legend.arrange(name, errors[name])[0]))
        elif whole:
            plots += _array(title, array, axes)
        if array.ndim == 1:
            bands[title] = _band(array, axes[0])
    hidden = [*list(numbers)[MOST_NUMBERS:], *(name for name, _ in others[MOST_ARRAYS:])]
    left_out = f"Not shown: {counted(len(hidden), 'more member')}, from {hidden[0]!r} on." if hidden else ""
    numbers = dict(islice(numbers.items(), MOST_NUMBERS))
    return Drawing(summary(value) if whole else "", numbers, plots, left_out, bands, errors_of_numbers)


def _along_frequency(value: object, legend: Legend) -> tuple[object, Legend]:
    """A spectrum's frequencies come with each value, and become the coordinates of its other members."""
    fields = list(fields_of(value, legend.labels))
    labels = {field.name: field.labels for field in fields if field.labels}
    return {field.name: field.value for field in fields}, structs.replace(legend, labels=labels)


def _errors_of_means(parts: Mapping[str, object]) -> dict[str, NDArray[Any]]:
    """By the name of each `mean` that has an `error` of its shape beside it, as in `time_statistics`."""
    errors = {}
    for name, mean in parts.items():
        if name.rpartition(".")[2] == "mean" and isinstance(mean, np.ndarray):
            error = parts.get(name.removesuffix("mean") + "error")
            if isinstance(error, np.ndarray) and error.shape == mean.shape and error.dtype.kind == "f":
                errors[name] = error
    return errors


def _drawable(name: str, array: NDArray[Any]) -> tuple[str, NDArray[Any]]:
    """A complex member is drawn as its magnitude, under a name that says so."""
    if array.dtype.kind != "c":
        return name, array
    return f"magnitude of {name}" if name else "magnitude", np.asarray(abs(array))


def _band(values: NDArray[Any], x: PlotAxis) -> Band:
    length = thinning.block_length(len(values), WATERFALL_ROWS)
    return Band(x, thinning.outliers(values, (length,)) if length > 1 else values.copy(), length)


def _thinned(axis: PlotAxis, length: int) -> PlotAxis:
    if length == 1:
        return structs.replace(axis, values=axis.values.astype(np.float64))
    return structs.replace(axis, values=thinning.block_middles(axis.values, length))


def _array(title: str, array: NDArray[Any], axes: list[PlotAxis]) -> list[Plot]:
    if array.ndim == 1:
        return [_curves(title, axes[0], {"": array})]
    if array.ndim == 2:
        return [_picture(title, array, axes)]
    middle = tuple(length // 2 for length in array.shape[2:])
    plane = [
        structs.replace(axis, values=axis.values[[at]]) for axis, at in zip(axes[2:], middle, strict=True)
    ]
    furthest = thinning.through_depth(array)
    return [
        _as_plane(_picture(title, array[:, :, *middle], axes), title, plane),
        _picture(f"{title} extremes".strip(), furthest, axes, array.shape[2:]),
    ]


def _curves(
    title: str, x: PlotAxis, lines: dict[str, NDArray[Any]], errors: NDArray[Any] | None = None
) -> Lines:
    kept = np.arange(len(x.values))
    if len(kept) > CURVE_POINTS:
        kept = thinning.extremes(kept, list(lines.values()), CURVE_POINTS // (2 * len(lines)) - 1)
    shown = [
        Line(name, values[kept], None if errors is None else errors[kept]) for name, values in lines.items()
    ]
    thinned = f"{len(kept)} of {len(x.values)} points" * (len(kept) < len(x.values))
    x = structs.replace(x, values=x.values[kept])
    return Lines("curve", title, x, shown, _spans_decades(shown[0].values), thinned=thinned)


def _picture(title: str, array: NDArray[Any], axes: list[PlotAxis], depth: tuple[int, ...] = ()) -> Image:
    """Each of the array's values may already stand for a block of cells with the shape `depth`."""
    side = IMAGE_SIDE
    while min(array.shape[0], side) * min(array.shape[1], side) > IMAGE_CELLS:
        side //= 2
    block = tuple(thinning.block_length(length, side) for length in array.shape)
    y, x = map(_thinned, axes, block)
    return Image(
        "picture", title, y, x, thinning.outliers(array, block), block, thinned=extremes_of(*block, *depth)
    )


def extremes_of(*block: int) -> str:
    """Says that each value stands for a block of cells. It is empty if that is a single cell."""
    return f"the extreme of up to {' x '.join(map(str, block))} cells" if max(block) > 1 else ""


def _spans_decades(values: NDArray[Any]) -> bool:
    positive = values[values > 0]
    return bool(
        positive.size and not (values < 0).any() and positive.max() > positive.min() * 10**LOG_DECADES
    )


def _pca(value: PCA, legend: Legend) -> Drawing:
    bars = Bars("share of the variance, %", value.explained_variance_ratio[:MOST_BARS].tolist())
    if value.components is None or value.components.shape[1] == 1:
        return Drawing(summary(value), {}, [bars])
    part = " (real part)" * (value.components.dtype.kind == "c")
    modes = {}
    for rank, mode in enumerate(value.components[:MOST_MODES]):
        modes[f"mode {rank}{part}"], axes = legend.arrange("mode", mode.real.reshape(value.feature_shape))
    drawn: list[Plot] = [_curves("modes", axes[0], modes)] if len(axes) == 1 else []
    drawn += [_array(name, mode, axes)[0] for name, mode in modes.items() if len(axes) > 1]
    hidden = len(value.components) - len(modes)
    left_out = f"Not shown: {counted(hidden, 'more mode')}." if hidden else ""
    return Drawing(summary(value), {}, [bars, *drawn], left_out)
