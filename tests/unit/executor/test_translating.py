"""An executor gets its machine code from the worker's translator."""

import pickle
import socket
import struct
import subprocess
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tailrace.executor.engine import translating
from tailrace.executor.runner import Runner
from tailrace.net.activity import Activity
from tailrace.protocol.wire import tasks
from tailrace.simd import binding, compiler, linker
from tailrace.simd.loops import Access, Nest
from tailrace.simd.programs import Output
from tests.system import eventually
from tests.unit.harness import STATIC_STEP, Simulation

NEST = Nest((), (Output("sum", (0,), "float64"),), (Access("f", 1), Access("d", 0)), 2, False)


def test_an_executor_translates_for_itself_if_the_translator_drops_its_request():
    requests, queue = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with requests, queue, ThreadPoolExecutor(1) as thread:
        code = thread.submit(translating.CodeOrders(requests, activity := Activity()).translate, NEST)
        eventually(activity.awaits_code)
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


def test_a_runner_has_no_work_while_its_kernel_is_compiled_and_then_goes_on(monkeypatch):
    """So the other pipelines of its engine do not wait."""
    requests, queue = socket.socketpair(type=socket.SOCK_SEQPACKET)
    orders = translating.CodeOrders(requests, Activity())
    monkeypatch.setattr(compiler, "translate", orders.translate)
    binding._bind.cache_clear()
    sim = Simulation({"x": np.arange(60.0).reshape(1, 6, 10)}, (1,))
    spec, runner = sim.compile(sim["x"].sum(axis=(1, 2))), Runner(orders=orders)
    runner.receive(tasks.Load(0, 0, [0, 0], STATIC_STEP), spec.program.pack())
    runner.receive(tasks.Begin(0, []))
    parts, payload = sim.piece(spec.reads[0], 0)
    runner.receive(tasks.Arrived(0, 0, parts), payload)
    with requests, queue:
        runner.work()
        assert orders.pending and not orders.collect() and runner.next_step() is None
        packet, (descriptor,), *_ = socket.recv_fds(queue, translating.MOST_REQUEST_BYTES, 1)
        with socket.socket(fileno=descriptor) as answer:
            answer.sendall(zlib.compress(compiler.object_code(pickle.loads(packet)[1])))
        assert orders.collect()
        emitted = []
        while runner.next_step() is not None:
            emitted += runner.work()
    assert [pickle.loads(data) for message, data in emitted if type(message) is tasks.Outcome] == [1770]
