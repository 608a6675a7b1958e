"""Maps one of LLVM's ELF objects into this process, which therefore needs no LLVM to run a kernel.

Such an object has one function and its constants, and may call functions of the C library.
"""

import ctypes
import mmap
import struct
from typing import NamedTuple

_X86, _ARM = 62, 183
_SYMBOLS, _RELOCATIONS, _IS_MAPPED, _FUNCTION = 2, 4, 2, 2
_JUMPS = {_X86: bytes.fromhex("ff25020000009090"), _ARM: bytes.fromhex("5000005800021fd6")}
"""For each kind of machine: eight bytes of code that jump to the address in the next eight."""
_X86_DISTANCES, _ARM_CALLS, _ARM_PAGE = (2, 4), (282, 283), 275
_ARM_OFFSET_SHIFTS = {277: 0, 278: 0, 284: 1, 285: 2, 286: 3, 299: 4}
"""These are ELF's numbers for kinds of relocation."""

_process = ctypes.CDLL(None, use_errno=True)
_mapped: list[mmap.mmap] = []


class _Section(NamedTuple):
    name: int
    kind: int
    flags: int
    address: int
    offset: int
    size: int
    link: int
    info: int
    alignment: int
    entry_size: int


def link(code: bytes) -> int:
    """Returns the function's address."""
    machine, table, count = struct.unpack_from("<18xH20xQ12xH", code)
    if machine not in _JUMPS:
        raise NotImplementedError("Tailrace's kernels run on x86-64 and 64-bit Arm only")
    sections = [_Section(*fields) for fields in struct.iter_unpack("<IIQQQQIIQQ", code[table:][: 64 * count])]
    contents = [code[section.offset : section.offset + section.size] for section in sections]
    image, starts = bytearray(), {}

    def append(data: bytes, alignment: int) -> int:
        image.extend(bytes(-len(image) % alignment) + data)
        return len(image) - len(data)

    for number, section in enumerate(sections):
        if section.flags & _IS_MAPPED:
            starts[number] = append(contents[number], max(1, section.alignment))
    (symbols,) = [number for number, section in enumerate(sections) if section.kind == _SYMBOLS]
    names, places, entry = contents[sections[symbols].link], [], 0
    for name, kind, home, value in struct.iter_unpack("<IBxHQ8x", contents[symbols]):
        if name and not home:
            function = getattr(_process, names[name : names.index(0, name)].decode())
            places.append(append(_JUMPS[machine] + bytes(ctypes.cast(function, ctypes.c_void_p)), 16))
        else:
            places.append(starts.get(home, 0) + value)
            entry = places[-1] if kind & 15 == _FUNCTION else entry
    for section, content in zip(sections, contents, strict=True):
        if section.kind == _RELOCATIONS:
            for offset, kind, symbol, addend in struct.iter_unpack("<QIIq", content):
                place = starts[section.info] + offset
                (word,) = struct.unpack_from("<I", image, place)
                struct.pack_into("<I", image, place, _relocated(kind, word, place, places[symbol] + addend))
    return _map(image) + entry


def _relocated(kind: int, word: int, place: int, target: int) -> int:
    """The word at `place`, once it refers to `target`. Both count from the start of a page."""
    if kind in _X86_DISTANCES:
        return (target - place) % (1 << 32)
    if kind in _ARM_CALLS:
        return word | ((target - place) >> 2) % (1 << 26)
    if kind == _ARM_PAGE:
        pages = ((target >> 12) - (place >> 12)) % (1 << 21)
        return word | (pages & 3) << 29 | (pages >> 2) << 5
    if kind in _ARM_OFFSET_SHIFTS:
        return word | (target % 4096 >> _ARM_OFFSET_SHIFTS[kind]) << 10
    raise NotImplementedError(f"a kernel's code has a relocation of the unknown kind {kind}")


def _map(image: bytearray) -> int:
    """Linux updates Arm's instruction cache when a page first becomes executable."""
    _mapped.append(memory := mmap.mmap(-1, len(image), mmap.MAP_PRIVATE))
    memory.write(image)
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    if _process.mprotect(
        ctypes.c_void_p(address), ctypes.c_size_t(len(image)), mmap.PROT_READ | mmap.PROT_EXEC
    ):
        raise OSError(ctypes.get_errno(), "a kernel's code cannot be made executable")
    return address
