"""How much of a module a function may use, as its bytecode tells."""

import dis
import re
from itertools import pairwise
from types import ModuleType
from typing import Any, NamedTuple

from tailrace.executor.copies.names import variables_of

_LOOKUPS = "LOAD_ATTR", "LOAD_METHOD"
_OTHER_LOADS = "LOAD_ATTR", "LOAD_NAME", "LOAD_CLASSDEREF", "LOAD_FROM_DICT_OR_DEREF"


class ModuleUse(NamedTuple):
    """A module, and the names that a function may look up in it."""

    module: ModuleType
    names: frozenset[str]
    handed_on: frozenset[str] = frozenset()
    """The names whose values the function may do anything with."""
    has_text: bool = True
    """Whether all of the module's text counts too."""

    def within(self, name: str, value: Any) -> Any:
        """What the function may use of one of the module's variables."""
        if not isinstance(value, ModuleType) or name in self.handed_on:
            return value
        return self._replace(module=value)


def narrowed(
    variables: dict[str, Any], names: frozenset[str], instructions: list[dis.Instruction], has_details: bool
) -> dict[str, Any]:
    """A function's variables, with its uses in place of the modules. `has_details` is as in `Digests`."""
    # What a function does with a module that it hands on, rather than looks a name up in, cannot be told.
    handed_on = _handed_on(instructions, "LOAD_GLOBAL", "LOAD_DEREF")
    inside = _handed_on(instructions, *_OTHER_LOADS) | _handed_on_imports(instructions)
    is_plain = not any(name.startswith("__") for name in names)  # `__dict__` leads to every variable.

    def use_of(name: str, module: ModuleType) -> ModuleUse:
        if not has_details:
            return ModuleUse(module, names)
        is_whole = re.split("[ .]", name)[-1] in inside or "__dict__" in names
        has_text = is_whole or not (is_plain and name.isidentifier())
        return ModuleUse(module, names | public_names(module) if is_whole else names, inside, has_text)

    return {
        name: use_of(name, value) if isinstance(value, ModuleType) and name not in handed_on else value
        for name, value in variables.items()
    }


def _handed_on(instructions: list[dis.Instruction], *loads: str) -> frozenset[str]:
    """The names that one of these instructions loads, other than to look an attribute up."""
    return frozenset(
        instruction.argval
        for instruction, following in pairwise(i for i in instructions if i.opname != "EXTENDED_ARG")
        if instruction.opname in loads and following.opname not in _LOOKUPS
    )


def _handed_on_imports(instructions: list[dis.Instruction]) -> frozenset[str]:
    """The names that a function imports into a variable which it then hands on.

    From Python 3.13 on, one instruction may name two variables.
    """
    imported, handed_on = dict[str, str](), set[str]()
    for instruction, following in pairwise(i for i in instructions if i.opname != "EXTENDED_ARG"):
        if instruction.opname.startswith("IMPORT") and following.opname.startswith("STORE"):
            imported[variables_of(following)[0]] = instruction.argval
        elif "LOAD_FAST" in instruction.opname or instruction.opname == "LOAD_DEREF":
            handed_on.update(variables_of(instruction)[: -1 if following.opname in _LOOKUPS else None])
    return frozenset(
        name for variable in handed_on & imported.keys() for name in (variable, imported[variable])
    )


def public_names(module: ModuleType) -> frozenset[str]:
    return frozenset(name for name in vars(module) if name[0] != "_")
