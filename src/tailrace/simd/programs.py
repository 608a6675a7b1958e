"""A program says what a kernel computes. It is plain data, so a rank can be sent one."""

from collections.abc import Hashable, Iterable, Mapping, Sequence
from typing import NamedTuple, TypeVar

import numpy as np

REALS, COMPLEXES = ("float32", "float64"), ("complex64", "complex128")
INTEGERS = ("int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64")
DTYPES = ("bool", *INTEGERS, *REALS, *COMPLEXES)
COMPARISONS = ("less", "less_equal", "greater", "greater_equal", "equal", "not_equal")
FUNCTIONS: dict[str, tuple[int, str]] = {
    **dict.fromkeys(["add", "subtract", "multiply", "divide"], (2, "fc")),
    **dict.fromkeys(["square", "negative", "absolute", "conjugate", "real", "imag"], (1, "fc")),
    **dict.fromkeys(["isnan", "isinf", "isfinite"], (1, "fc")),
    **dict.fromkeys(["minimum", "maximum", *COMPARISONS[:4]], (2, "biuf")),
    **dict.fromkeys(COMPARISONS[4:], (2, "biufc")),
    **dict.fromkeys(["fmin", "fmax"], (2, "f")),
    **dict.fromkeys(["logical_and", "logical_or", "logical_xor"], (2, "b")),
    "logical_not": (1, "b"),
    "sqrt": (1, "f"),
    "squared_size": (1, "c"),
    **dict.fromkeys(["exponential", "logarithm"], (1, "f")),
    **dict.fromkeys(["real_power", "hypotenuse"], (2, "f")),
    "where": (3, "biufc"),
    "astype": (1, "biufc"),
}
"""How many arguments each takes, and in which kinds of type. Those with NumPy's names give NumPy's bits."""
FOLDS = {"sum": "add", "min": "minimum", "max": "maximum", "nanmin": "fmin", "nanmax": "fmax"}
"""The outputs that reduce with a function. For booleans, "min" is `all` and "max" is `any`."""
OUTPUTS: dict[str, tuple[str, ...]] = {
    "values": DTYPES,
    "sum": ("int64", "float64", "complex128"),
    **dict.fromkeys(["min", "max"], ("bool", *INTEGERS, *REALS)),
    **dict.fromkeys(["nanmin", "nanmax"], REALS),
    "variance": ("float64", "complex128"),
    **dict.fromkeys(["histogram", "bincount"], ("float64",)),
}
"""The types that each kind of output may have."""
MOST_OPERANDS, MOST_STEPS, MOST_OUTPUTS = 66, 128, 40
"""They keep the time to compile a program short."""

_Key = TypeVar("_Key", bound=Hashable)


class Step(NamedTuple):
    """One of the `FUNCTIONS`. It converts its arguments to `dtype`, and rounds as NumPy does in that type."""

    function: str
    dtype: str
    arguments: tuple[int, ...]
    """Slots number a program's operands, and then its steps' results."""


class Output(NamedTuple):
    """An array that a program fills from a slot's values, which are first converted to `dtype`.

    A variance stacks the count, the mean and the sum of squares about it. A histogram has a slot for each
    variable, and then perhaps one for weights. Its array starts with an axis of length 1. A bincount is
    the same for one slot of labels. It passes over negative ones, and gives up at one that is too high.
    """

    kind: str
    slots: tuple[int, ...]
    dtype: str


class KernelProgram(NamedTuple):
    operands: int
    steps: tuple[Step, ...]
    outputs: tuple[Output, ...]
    axes: tuple[int, ...] = ()
    """The axes that are reduced. They stay with length 1."""
    edges: int = 0
    """How many variables a histogram has. Their edges are its last operands, and are not broadcast."""
    groups: int = 0
    """How many labels a bincount has."""


def check(program: KernelProgram) -> None:
    """Raises ValueError unless the program is well formed, whatever its operands."""
    operands, steps, outputs, axes, edges, groups = program
    is_short = operands <= MOST_OPERANDS and len(steps) <= MOST_STEPS and len(outputs) <= MOST_OUTPUTS
    if not (is_short and outputs and 0 <= edges < operands):
        raise ValueError("a kernel's program is too long, or lacks operands or outputs")

    def are_known(slots: Iterable[int], count: int) -> bool:
        return all(0 <= slot < operands - edges or operands <= slot < count for slot in slots)

    for slot, step in enumerate(steps, operands):
        count, kinds = FUNCTIONS.get(step.function, (0, ""))
        is_typed = step.dtype in DTYPES and np.dtype(step.dtype).kind in kinds
        if not (is_typed and len(step.arguments) == count and are_known(step.arguments, slot)):
            raise ValueError(f"a kernel cannot do {step}")
    for output in outputs:
        is_alone = output.kind in ("variance", "histogram", "bincount")
        variables = {"histogram": edges, "bincount": int(groups > 0)}.get(output.kind)
        if not (
            output.dtype in OUTPUTS.get(output.kind, ())
            and len(output.slots)
            in ((1,) if variables is None else (variables, variables + 1) * (variables > 0))
            and (output.kind == "histogram" or not edges)
            and are_known(output.slots, operands + len(steps))
            and not (is_alone and len(outputs) > 1)
            and not (output.kind == "values" and axes)
        ):
            raise ValueError(f"a kernel cannot give {output} in this program")


def fused(programs: Iterable[tuple[KernelProgram, Sequence[_Key]]]) -> tuple[KernelProgram, list[_Key]]:
    """One program with the outputs of several that fold the same axes. No bit of an output changes.

    Each comes with a key for each of its operands. Equal keys are read once, and equal steps are done once.
    """
    programs = list(programs)
    keys = list(dict.fromkeys(key for _, own in programs for key in own))
    steps: dict[Step, int] = {}
    outputs: list[Output] = []
    for program, own in programs:
        slots = [*map(keys.index, own)]
        for step in program.steps:
            moved = step._replace(arguments=tuple(slots[slot] for slot in step.arguments))
            slots.append(steps.setdefault(moved, len(keys) + len(steps)))
        outputs += [output._replace(slots=(slots[output.slots[0]],)) for output in program.outputs]
    (axes,) = {program.axes for program, _ in programs}
    check(whole := KernelProgram(len(keys), tuple(steps), tuple(outputs), axes))
    return whole, keys


def weighted_term(
    output: Output, steps: Sequence[Step], operands: int, kinds: Mapping[int, str]
) -> list[int]:
    """The slots of a complex value and its real weight, if the output is the sum of such products.

    `kinds` has NumPy's letter for each slot's type.
    """
    slot = output.slots[0]
    while (
        output.kind == "sum" and slot >= operands and (step := steps[slot - operands]).dtype == output.dtype
    ):
        if step.function != "astype":
            factors = sorted(step.arguments, key=lambda slot: kinds[slot] != "c")
            is_weighted = step.function == "multiply" and [kinds[slot] for slot in factors] == ["c", "f"]
            return factors * is_weighted
        (slot,) = step.arguments
    return []
