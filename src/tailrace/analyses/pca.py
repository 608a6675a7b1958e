"""Principal components of a growing run: checks the request, and picks the method by its shape."""

from collections.abc import Sequence
from numbers import Real

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import ArrayLike

from tailrace.analyses import weighting
from tailrace.analyses.arguments import require_numbers, whole_number
from tailrace.analyses.covariance import covariance_pca
from tailrace.analyses.pod import truncated_pca
from tailrace.analyses.request import Request
from tailrace.graph import VirtualArray
from tailrace.protocol.labels import Labels
from tailrace.protocol.public_calls import check_version, public_call

MAX_COVARIANCE_FEATURES = 2048
"""Each piece's scatter matrix then takes 32 MiB, and each step's eigenvectors up to a second."""
CHEAP_COVARIANCE_FEATURES = 512
"""Up to here the exact method is worth its cost even for one sample a step."""
MAX_TRUNCATED_SAMPLES = 256
SPARE_DIRECTIONS = 16


@public_call
def incremental_pca(
    x: VirtualArray,
    n_components: int,
    feature_axes: int | str | Sequence[int | str] | None = None,
    *,
    components: bool = True,
    thin: int | Sequence[int] = 1,
    spare: int = SPARE_DIRECTIONS,
    weights: ArrayLike | VirtualArray | None = None,
    forget: float = 1.0,
    version: int | str | None = None,
) -> VirtualArray:
    """For each step, the `PCA` of all the steps used so far.

    The feature axes are flattened into features, and time and the other axes are samples. By default
    every spatial axis is a feature axis, which makes this a proper orthogonal decomposition.

    With few features the result is exact. With many, `spare` directions are kept beyond the components,
    spread over the workers as `x` is, and the result's `error` estimates what that costs the variances.

    `thin` publishes every Nth point of `components` and `mean` along each feature axis, and
    `components=False` leaves both out. A step that holds NaN or infinity is counted, and not used.

    `weights`, such as cell volumes, weigh the features in every inner product. They are a NumPy array or a
    static virtual array that broadcasts to the feature axes. Each step multiplies the weight of all earlier
    ones by the forgetting factor `forget`, so the result follows about the last `1 / (1 - forget)` steps.

    `version` is as in `scan`.
    """
    check_version(version)
    require_numbers("incremental_pca", x)
    if x.static:
        raise TypeError("incremental_pca adds up steps, and a static array has none: use x.map(f)")
    axes = _feature_axes(x, x.axis_numbers(feature_axes))
    strides = [whole_number("thin", stride, 1) for stride in np.ravel(thin).tolist()]
    if len(strides) not in (1, len(axes)):
        raise ValueError(f"thin takes one number, or one for each of the {len(axes)} feature axes")
    if not isinstance(forget, Real) or isinstance(forget, bool) or not 0 < float(forget) <= 1:
        raise ValueError(
            f"forget is the factor on the earlier steps' weight, above 0 and at most 1, not {forget!r}: "
            "0.99 remembers about 100 steps, and 1 all of them"
        )
    request = Request(
        x.shape[1:],
        axes,
        whole_number("n_components", n_components, 1),
        strides * (len(axes) // len(strides)) if components else None,
        float(forget),
    )
    inputs = weighting.attach(x, weights, request)
    spare = whole_number("spare", spare, 0)
    features, samples = request.features, request.samples_a_step
    if n_components > features:
        raise ValueError(
            f"n_components is {n_components}, but the feature axes hold only {features} features: "
            "ask for fewer, or add feature axes"
        )
    if features <= (MAX_COVARIANCE_FEATURES if samples > 1 else CHEAP_COVARIANCE_FEATURES):
        return covariance_pca(inputs, request).labelled(_mode_labels(x, request), key="mode")
    if samples > MAX_TRUNCATED_SAMPLES:
        raise ValueError(
            f"{features:,} features and {samples:,} samples a step are too many together: slice the feature "
            f"axes down to {MAX_COVARIANCE_FEATURES:,} features, or the others down to "
            f"{MAX_TRUNCATED_SAMPLES} samples, or leave feature_axes out to make each step one sample"
        )
    return truncated_pca(inputs, request, spare).labelled(_mode_labels(x, request), key="mode")


def _mode_labels(x: VirtualArray, request: Request) -> Labels | None:
    """Those of one component in its `feature_shape`, along which the dashboard draws it."""
    labels = x.labels
    dims = tuple(labels.dims[axis] for axis in request.feature_axes)
    if not any(dims):
        return None
    cuts = zip(dims, request.thinning, strict=True)
    coords = {dim: labels.coords[dim][cut] for dim, cut in cuts if dim in labels.coords}
    return Labels(
        dims, coords, None, {dim: unit for dim, unit in labels.coord_units.items() if dim in coords}
    )


def _feature_axes(x: VirtualArray, given: int | Sequence[int] | None) -> tuple[int, ...]:
    axes = normalize_axis_tuple(range(1, x.ndim) if given is None else given, x.ndim, "feature_axes")
    if 0 in axes:
        raise ValueError("axis 0 is time, which always counts samples: the spatial axes start at 1")
    if not axes:
        raise ValueError("a PCA needs a spatial axis for its features; x[:, None] adds one")
    return tuple(axis - 1 for axis in axes)
