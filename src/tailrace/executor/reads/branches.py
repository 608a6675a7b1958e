"""Recognises `if not exists(folder): makedirs(folder)`, where the answer cannot change what is computed."""

import dis
from collections.abc import Iterator
from functools import lru_cache
from types import CodeType

_HARMLESS_CALLS = {"makedirs", "mkdir", "print"}
_JUMPS = {"JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT"}
_FILLERS = {"TO_BOOL", "COPY", "NOP", "NOT_TAKEN", "EXTENDED_ARG"}
_IN_EXPRESSIONS = "LOAD_", "CALL", "PRECALL", "PUSH_NULL", "KW_NAMES", "BINARY_", "BUILD_", "FORMAT_"


@lru_cache(1024)
def only_decides_on_mkdir(code: CodeType, call_offset: int) -> bool:
    """Whether that call's result is only tested, and both branches meet once one has made a folder."""
    instructions = [*dis.get_instructions(code)]
    test = next(_from(instructions, call_offset + 1), None)
    if test is None or not test.opname.startswith("POP_JUMP"):
        return False
    return _next_effect(instructions, test.argval) == _next_effect(instructions, test.offset + 1)


def _next_effect(instructions: list[dis.Instruction], offset: int) -> object:
    """The offset of the first statement that is no harmless call. For a `return`, its instructions.

    Python gives each branch a copy of a short `return` that follows them.
    """
    statement: list[dis.Instruction] = []
    for instruction in _from(instructions, offset):
        statement.append(instruction)
        if instruction.opname.startswith("RETURN_"):
            return [(part.opname, part.arg) for part in statement]
        if instruction.opname == "POP_TOP" and _is_harmless(statement):
            statement = []
        elif not instruction.opname.startswith(_IN_EXPRESSIONS):
            return statement[0].offset
    return offset


def _is_harmless(statement: list[dis.Instruction]) -> bool:
    names = {part.argval for part in statement if part.opcode in dis.hasname}
    return len(statement) == 1 or not names.isdisjoint(_HARMLESS_CALLS)


def _from(instructions: list[dis.Instruction], offset: int) -> Iterator[dis.Instruction]:
    """The instructions that run from there on if no test branches off, until a loop would repeat them."""
    taken = set[int]()
    while offset not in taken:
        taken.add(offset)
        for instruction in instructions:
            if instruction.offset < offset or instruction.opname in _FILLERS:
                continue
            if instruction.opname in _JUMPS:
                offset = instruction.argval
                break
            yield instruction
