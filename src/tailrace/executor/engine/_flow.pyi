from typing import Any

def take_inputs(tables: tuple[Any, ...], slot: int, /) -> list[Any]:
    """The values of a task's inputs. Those that no other task needs are let go."""

def provide(tables: tuple[Any, ...], slot: int, value: Any, /) -> None:
    """Gives a slot its value, and releases the tasks that lacked nothing else."""

def supply(tables: tuple[Any, ...], arrivals: list[tuple[Any, ...]], payloads: list[Any], /) -> None:
    """Tells tasks of an arrival. Each is a slot alone, a slot with its value, or a `ViewRule`."""

def layouts_of(values: list[Any], /) -> bytes | None:
    """Their types, shapes and strides. It is None unless all are plain arrays or NumPy's numbers."""
