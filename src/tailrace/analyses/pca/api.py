"""Principal components of a growing run: checks the request, and picks the method by its shape."""

import math
from collections.abc import Sequence
from functools import partial
from numbers import Integral, Real
from typing import Any, Literal, NoReturn

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import ArrayLike

from tailrace.analyses.arguments import require_numbers, whole_number
from tailrace.analyses.pca import weighting
from tailrace.analyses.pca.covariance import covariance_pca
from tailrace.analyses.pca.pod import truncated_pca
from tailrace.analyses.pca.request import Request
from tailrace.analyses.pca.sketched import POINT_FIELDS, sketched_pod
from tailrace.graph import VirtualArray
from tailrace.graph.api import fallbacks
from tailrace.graph.functions.columns import moments_of, variables_of
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control.jobs import MAX_RESULT_BYTES
from tailrace.protocol.state.public_calls import check_version, public_call

MAX_COVARIANCE_FEATURES = 2048
"""Each piece's scatter matrix then takes 32 MiB, and each step's eigenvectors up to a second."""
CHEAP_COVARIANCE_FEATURES = 512
"""Up to here the exact method is worth its cost even for one sample a step."""
MAX_TRUNCATED_SAMPLES = 256
SPARE_DIRECTIONS = 16
SKETCHED_BYTES = 256e6
"""From this size of one step on, the method "auto" sketches a POD."""
METHODS = ("auto", "full", "sketch")


@public_call
def incremental_pca(
    x: VirtualArray,
    n_components: int,
    feature_axes: int | str | Sequence[int | str] | None = None,
    *,
    method: Literal["auto", "full", "sketch"] = "auto",
    components: Any = True,
    thin: int | Sequence[int] = 1,
    spare: int = SPARE_DIRECTIONS,
    weights: ArrayLike | VirtualArray | None = None,
    forget: float = 1.0,
    version: int | str | None = None,
) -> VirtualArray:
    """For each step, the `PCA` of all the steps used so far.

    The feature axes are flattened into features, and time and the other axes are samples. By default
    every spatial axis is a feature axis, which makes this a proper orthogonal decomposition.
    Of particles, or of a list of their columns, the columns are the features and the rows are the samples.

    With few features the result is exact. With many, `spare` directions are kept beyond the components,
    spread over the workers as `x` is, and the result's `error` estimates what that costs the variances.

    The `method` "full" keeps those directions at every feature. A "sketch" of a POD keeps them only at the
    published points, and has variances and scores that are right to within a percent or so. "auto" sketches a
    POD of 256 MB a step or more, unless the job reads components or a mean that are too large to publish.

    `components=np.s_[:, :, 0]` publishes `components` and `mean` on that part of the feature axes, and
    `False` leaves both out. `thin` publishes every Nth of those points along each feature axis. A step that
    holds NaN or infinity is counted, and not used.

    `weights`, such as cell volumes, weigh the features in every inner product. They are a NumPy array or a
    static virtual array that broadcasts to the feature axes. Each step multiplies the weight of all earlier
    ones by the forgetting factor `forget`, so the result follows about the last `1 / (1 - forget)` steps.

    `version` is as in `scan`.
    """
    check_version(version)
    if is_of_rows := all(getattr(column, "ragged", False) for column in variables_of(x) or [None]):
        if feature_axes is not None or method == "sketch":
            raise ValueError("the features of particles are their columns: leave out feature_axes and method")
        x, feature_axes = moments_of(variables_of(x)), -1
    require_numbers("incremental_pca", x)
    if x.static:
        raise TypeError("incremental_pca adds up steps, and a static array has none: use x.map(f)")
    axes = _feature_axes(x, x.axis_numbers(feature_axes))
    if method not in METHODS:
        raise ValueError(f"method must be one of {METHODS}, not {method!r}")
    points, picked = _points([x.shape[1 + axis] for axis in axes], components, thin)
    if not isinstance(forget, Real) or isinstance(forget, bool) or not 0 < float(forget) <= 1:
        raise ValueError(
            f"forget is the factor on the earlier steps' weight, above 0 and at most 1, not {forget!r}: "
            "0.99 remembers about 100 steps, and 1 all of them"
        )
    count = whole_number("n_components", n_components, 1)
    request = Request(x.shape[1:], axes, count, points, float(forget), picked)
    inputs = weighting.attach(x, weights, request)
    spare = whole_number("spare", spare, 0)
    features, samples = request.features, request.samples_a_step
    if n_components > features:
        raise ValueError(
            f"n_components is {n_components}, but the feature axes hold only {features} features: "
            "ask for fewer, or add feature axes"
        )
    # For a field of 768 MB, a sketch took 0.97 CPU s a step in place of 11.5. It is off by default for small
    # fields, where the full method is cheap and far more accurate. Ask for it if the full POD skips steps or
    # needs too much memory. See journal/sketch.md.
    is_large_pod = samples == 1 and features * x.dtype.itemsize >= SKETCHED_BYTES
    if is_of_rows:
        pca = covariance_pca(inputs, request, has_moments=True)
    elif method == "sketch" or (method == "auto" and is_large_pod):
        pca = _sketched(inputs, request, spare, may_fall_back=method == "auto")
    else:
        pca = _full(inputs, request, spare)
    return pca.labelled(_mode_labels(x, request), key="mode")


def _full(inputs: weighting.Inputs, request: Request, spare: int) -> VirtualArray:
    features, samples = request.features, request.samples_a_step
    if features <= (MAX_COVARIANCE_FEATURES if samples > 1 else CHEAP_COVARIANCE_FEATURES):
        return covariance_pca(inputs, request)
    if samples > MAX_TRUNCATED_SAMPLES:
        raise ValueError(
            f"{features:,} features and {samples:,} samples a step are too many together: slice the feature "
            f"axes down to {MAX_COVARIANCE_FEATURES:,} features, or the others down to "
            f"{MAX_TRUNCATED_SAMPLES} samples, or leave feature_axes out to make each step one sample"
        )
    return truncated_pca(inputs, request, spare)


def _sketched(inputs: weighting.Inputs, request: Request, spare: int, may_fall_back: bool) -> VirtualArray:
    """A sketch keeps no more points than a result can hold. A job that reads more needs the full method."""
    if request.samples_a_step > 1:
        raise ValueError(
            f'method="sketch" is for a POD, but each step has {request.samples_a_step:,} samples: '
            'leave feature_axes out to make each step one sample, or pass method="full"'
        )
    points = math.prod(request.published_shape)
    point_bytes = request.n_components * np.promote_types(inputs.x.dtype, np.float32).itemsize
    are_too_many = request.points is not None and points * point_bytes >= MAX_RESULT_BYTES

    def refuse() -> NoReturn:
        raise ValueError(
            f"a sketch keeps its modes only at points that it can publish, and {points:,} are too many: "
            'pass thin=N, a slice as components=, or components=False. For whole modes, pass method="full"'
        )

    sketch = sketched_pod(inputs, request, spare)
    if not (may_fall_back or are_too_many):
        return sketch
    fallback = partial(_full, inputs, request, spare) if may_fall_back else refuse
    return fallbacks.with_fallback(sketch, fallback, needed_for=POINT_FIELDS if are_too_many else ())


def _points(shape: list[int], components: Any, thin: Any) -> tuple[tuple[range, ...] | None, tuple[int, ...]]:
    """`Request.points` and `Request.picked`."""
    is_flag = components is None or isinstance(components, bool | np.bool_)
    index = _spelt_out(() if is_flag else components, len(shape))
    picked = tuple(n for n, key in enumerate(index) if not isinstance(key, slice))
    strides = [whole_number("thin", stride, 1) for stride in np.ravel(thin).tolist()]
    if len(strides) not in (1, len(shape)):
        raise ValueError(f"thin takes one number, or one for each of the {len(shape)} feature axes")
    points = []
    for length, key, stride in zip(shape, index, strides * (len(shape) // len(strides)), strict=True):
        if not isinstance(key, slice):
            key = slice(key, key + 1 or None)
        points.append(range(length)[key][::stride])
    if not all(axis and axis.step > 0 for axis in points):
        raise ValueError(
            f"components={components!r} must take at least one point of the feature axes {tuple(shape)}, "
            "in ascending order"
        )
    return (None, ()) if is_flag and not components else (tuple(points), picked)


def _spelt_out(components: Any, axes: int) -> list[Any]:
    """A slice or an index for each feature axis."""
    keys = list(components) if isinstance(components, tuple) else [components]
    given = [key for key in keys if key is not ...]
    is_basic = all(isinstance(key, slice | Integral) and not isinstance(key, bool) for key in given)
    if not is_basic or len(given) > axes or len(keys) > len(given) + 1:
        raise ValueError(
            f"components takes True, False, or slices and whole numbers for the {axes} feature axes, "
            f"without time, as in np.s_[:, 0]. It does not take {components!r}"
        )
    place = keys.index(...) if len(keys) > len(given) else len(given)
    return [*given[:place], *[slice(None)] * (axes - len(given)), *given[place:]]


def _mode_labels(x: VirtualArray, request: Request) -> Labels | None:
    """The labels of one component in its `feature_shape`, along which the dashboard draws it."""
    labels = x.labels
    shown = [n for n in range(len(request.feature_axes)) if n not in request.picked]
    dims = tuple(labels.dims[request.feature_axes[n]] for n in shown)
    if not any(dims):
        return None
    cuts = zip(dims, (request.thinning[n] for n in shown), strict=True)
    coords = {dim: labels.coords[dim][cut] for dim, cut in cuts if dim in labels.coords}
    units = {dim: unit for dim, unit in labels.coord_units.items() if dim in coords}
    return Labels(dims, coords, None, units, tuple(dim for dim in labels.fixed if dim in dims))


def _feature_axes(x: VirtualArray, given: int | Sequence[int] | None) -> tuple[int, ...]:
    axes = normalize_axis_tuple(range(1, x.ndim) if given is None else given, x.ndim, "feature_axes")
    if 0 in axes:
        raise ValueError("axis 0 is time, which always counts samples: the spatial axes start at 1")
    if not axes:
        raise ValueError("a PCA needs a spatial axis for its features; x[:, None] adds one")
    return tuple(axis - 1 for axis in axes)
