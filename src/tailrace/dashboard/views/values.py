"""Taking a result's value apart, and putting it into words."""

import dataclasses
import reprlib
from collections.abc import Iterable, Iterator, Mapping
from itertools import islice

import numpy as np

from tailrace.analyses.values import PCA, Alert
from tailrace.client.columns import unmasked
from tailrace.protocol.arrays.row_tables import RowTable

SUMMARY_MEMBERS = 8
"""How many members of a container a one-line summary names."""
TEXT_CHARACTERS = 200
TABLE_ROWS = 16


def number(value: complex) -> str:
    return f"{value:.4g}"


def counted(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'s' * (count != 1)}"


def peak_at(peak: str, place: str) -> str:
    return f"peak {peak} at {place}" if place else f"peak {peak}"


def element_noun(alert: Alert) -> str:
    return "cell" if alert.index else "value"  # Particles and single numbers have no index.


def indices(alert: Alert) -> str:
    """The peak's index. An alert on a single number has none."""
    if all(alert.is_global):
        return str(alert.index) if alert.index else ""
    if not any(alert.is_global):
        return f"{alert.index} within the watched array"
    entries = zip(alert.index, alert.is_global, strict=True)
    return (
        f"({', '.join(str(n) if is_global else f'{n} within the watched array' for n, is_global in entries)})"
    )


def coordinate(at: float | str) -> str:
    """It has the digits that tell neighbouring cells apart, without those that come from rounding."""
    if isinstance(at, str | int):
        return str(at)
    with np.errstate(over="ignore"):
        single = np.float32(at)
    return f"{float(str(single)) if float(single) == at and not at.is_integer() else at:.13g}"


def coordinates(alert: Alert) -> str:
    """The peak's place in physical terms, as far as its axes have coordinates."""
    return ", ".join(f"{dim} = {coordinate(at)}" for dim, at in alert.coords.items())


@np.errstate(all="ignore")
def summary(value: object) -> str:
    if isinstance(value, Alert):
        noun = element_noun(value)
        state = f"FIRED in {value.count} {noun}{'s' * (value.count != 1)}" if value.fired else "quiet"
        where = ", ".join(filter(None, [indices(value), coordinates(value)]))
        return f"{state}, {peak_at(number(value.peak), where)}"
    if isinstance(value, PCA):
        shares = " ".join(f"{share:.0%}" for share in value.explained_variance_ratio[:SUMMARY_MEMBERS])
        return f"variance {shares} of {value.n_samples:,} samples"
    parts = members(value)
    words = [f"{name} {describe(part)}".strip() for name, part in islice(parts, SUMMARY_MEMBERS)]
    if more := sum(1 for _ in parts):
        words.append(f"and {more} more")
    return "; ".join(words)


def members(value: object, name: str = "", depth: int = 3) -> Iterator[tuple[str, object]]:
    """The named leaves of nested containers, with numbers as arrays."""
    items: Iterable[tuple[object, object]]
    if type(value) is np.ndarray and value.dtype.kind in "biufc":  # Most are, and the tests below are slow.
        yield name, value
        return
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
            array = np.asarray(unmasked(value))
            value = array if array.dtype.kind in "biufc" else reprlib.repr(value)
        yield name, value
        return
    for key, item in items:
        yield from members(item, _text(f"{name}.{key}" if name else str(key)), depth - 1)


def describe(part: object) -> str:
    if not isinstance(part, np.ndarray):
        return _text(part if isinstance(part, str) else reprlib.repr(part))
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


def tabulated(table: RowTable) -> str:
    """The first rows and columns of some particles. Unlike a plot, this shows every digit of an id."""
    columns = [
        [_text(name), *map(describe, values[:TABLE_ROWS, None])]
        for name, values in islice(table.items(), SUMMARY_MEMBERS)
    ]
    widths = [max(map(len, column)) for column in columns]
    lines = ["  ".join(map(str.rjust, row, widths)) for row in zip(*columns, strict=True)]
    return "\n".join([*lines, f"{counted(table.rows, 'row')} of {counted(len(table), 'column')}"])


def _text(text: str) -> str:
    """Of bounded length, and without the lone surrogates that UTF-8 cannot carry."""
    return text[:TEXT_CHARACTERS].encode(errors="backslashreplace").decode()
