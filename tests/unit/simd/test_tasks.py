"""The thread that makes a rank's sums. Each case has a process of its own, since a process has one thread."""

import os
import select
import subprocess
import sys
import weakref

import numpy as np
import pytest

from tailrace.simd import _native
from tailrace.simd.binding import OperandLayout, bind
from tailrace.simd.programs import KernelProgram, Output
from tests.system import PATIENCE_S

ENDLESS = 1 << 50


class Sum:
    """It adds up one number so many times."""

    def __init__(self, priority, count):
        program = KernelProgram(1, (), (Output("sum", (0,), "float64"),), (0,))
        bound = bind(program, [OperandLayout(np.dtype(float), (count,), (0,))], [0], interpreted=True)
        one, self.total, self.gate = np.ones(1), np.zeros(1), bytearray(1)
        call = bound.address, (one.data, self.total.data), bound
        self.task = _native.new_task(priority, self.total.data, [], (call,), self.gate)
        self.operand = weakref.ref(one)


def start(*sums):
    news = _native.start_thread(os.eventfd(0))
    _native.start_tasks(tuple([own.task for own in sums]), 0.0)
    return news


def await_end(news, operand):
    while operand() is not None:
        assert select.select([news], [], [], PATIENCE_S)[0]
        _native.reap()


def a_higher_task_passes_one_that_has_begun():
    first, lower, higher = Sum(0, 5), Sum(0, ENDLESS), Sum(1, 100_001)
    await_end(start(first, lower), first.operand)
    while not lower.total[0]:
        pass
    await_end(start(higher, higher), higher.operand)
    assert (higher.total[0], higher.gate[0], lower.gate[0]) == (100_001, 1, 0)


def a_task_that_nothing_refers_to_is_given_up():
    dropped, later = Sum(0, ENDLESS), Sum(0, 7)
    news = start(dropped, later)
    del dropped.task
    await_end(news, later.operand)
    assert (dropped.operand(), dropped.gate[0], later.total[0]) == (None, 0, 7)


def a_forked_child_gets_a_thread_of_its_own_and_none_of_the_work():
    start(endless := Sum(1, ENDLESS))
    if not (child := os.fork()):
        own = Sum(0, 9)
        await_end(start(own), own.operand)
        os._exit(int(own.total[0]))
    assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 9 and not endless.gate[0]


@pytest.mark.parametrize(
    "case",
    [
        a_higher_task_passes_one_that_has_begun,
        a_task_that_nothing_refers_to_is_given_up,
        a_forked_child_gets_a_thread_of_its_own_and_none_of_the_work,
    ],
)
def test_the_thread(case):
    """The process also has to end well, although the thread is at work."""
    script = f"from {__name__} import *; {case.__name__}(); start(kept := Sum(0, ENDLESS))"
    root = os.path.dirname(__file__) + "/../../.."
    subprocess.run([sys.executable, "-c", script], cwd=root, check=True, timeout=4 * PATIENCE_S)
