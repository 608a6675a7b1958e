"""An executor gets its machine code from the worker's translator."""

import socket
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from tailrace.executor.engine import translating
from tailrace.net.activity import Activity
from tailrace.simd import compiler, linker
from tailrace.simd.loops import Access, Nest
from tailrace.simd.programs import Output

NEST = Nest((), (Output("sum", (0,), "float64"),), (Access("f", 1), Access("d", 0)), 2, False)


def test_an_executor_translates_for_itself_if_the_translator_drops_its_request():
    requests, queue = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with requests, queue, ThreadPoolExecutor(1) as thread:
        code = thread.submit(translating.ask, requests, activity := Activity(), NEST)
        queue.recv(1, socket.MSG_PEEK)
        assert activity.awaits_code()
        queue.recv(1)
        assert code.result() == compiler.object_code(NEST)
    assert not activity.awaits_code()


def test_a_process_that_has_translated_holds_little_of_llvms_file():
    script = f"""
import psutil
from tailrace.simd import compiler
from tailrace.simd.loops import Access, Nest, Output
compiler.compiled({NEST})
print(sum(area.rss - area.anonymous for area in psutil.Process().memory_maps() if "llvmlite" in area.path))
"""
    assert int(subprocess.check_output([sys.executable, "-c", script])) < 10 << 20


@pytest.mark.parametrize(
    ("kind", "before", "place", "target", "after"),
    [
        pytest.param(275, "08000090", 0x10, 0x5010, "280000b0", id="adrp x8, five pages on"),
        pytest.param(299, "0001c03d", 0x14, 0x5010, "0005c03d", id="ldr q0, [x8, 16]"),
        pytest.param(283, "00000094", 0x20, 0x10, "fcffff97", id="bl, four instructions back"),
    ],
)
def test_arms_relocations_give_the_assemblers_instructions(kind, before, place, target, after):
    word = linker._relocated(kind, *struct.unpack("<I", bytes.fromhex(before)), place, target)
    assert struct.pack("<I", word).hex() == after
