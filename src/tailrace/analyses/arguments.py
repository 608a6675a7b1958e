"""Checks that the analyses share, made when an analysis is written and not when it runs."""

from numbers import Integral

from tailrace.graph import VirtualArray


def require_numbers(analysis: str, x: object) -> None:
    if not isinstance(x, VirtualArray):
        raise TypeError(
            f"{analysis} takes a virtual array, not a {type(x).__name__}: get one with client.array(name)"
        )
    if x.dtype.kind not in "biufc":
        raise TypeError(
            f"{analysis} takes an array of numbers, but the steps of this one are of type {x.dtype}: "
            "pick one out of a dict by its key, or make one in map, with dask.array.from_delayed if need be"
        )


def require_flag(analysis: str, where: object) -> VirtualArray:
    """Returns the one flag that `where` has for each step."""
    if not isinstance(where, VirtualArray) or where.static or where.dtype != bool or where.ndim != 1:
        raise TypeError(
            f"the `where` of {analysis} is one virtual flag for each step, such as x.time > 300, "
            f"not {where!r}. Reduce a field of flags with all or any"
        )
    return where


def whole_number(name: str, value: object, least: int) -> int:
    if not isinstance(value, Integral) or int(value) < least:
        raise ValueError(f"{name} must be a whole number, {least} or more, not {value!r}")
    return int(value)
