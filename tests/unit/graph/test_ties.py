"""A setting or a trial call must leave the rest of a helper as the workers' own import makes it."""

import pytest

from tailrace.executor import bytecode
from tests.unit.graph import test_settings
from tests.unit.graph.test_settings import on_a_worker, sent

module = test_settings.module


def test_a_view_in_a_closure_stays_a_view(module):
    own = module(
        "import numpy as np\nPADDED = np.zeros(3)\n"
        "load = (lambda view: lambda x: view.fill(x))(PADDED[1:-1])\n"
        "def f(x): return load(x) or PADDED.sum()"
    )
    assert own.f(7) == 7
    assert on_a_worker(sent(own.f))(2) == 2


def test_a_flag_does_not_travel_without_what_was_prepared_through_an_argument(module):
    own = module(
        "import threading, types\nSTATE = types.SimpleNamespace(n=0, lock=None)\n"
        "def prepare(state, n): state.n, state.lock = n, threading.Lock()\n"
        "def f(n):\n    if STATE.n != n: prepare(STATE, n)\n    return STATE.lock is not None"
    )
    assert own.f(3)
    assert on_a_worker(sent(own.f))(3)


def test_a_work_array_that_is_filled_through_an_argument_is_no_setting(module):
    own = module(
        "import numpy as np\nWORK = np.zeros(2)\ndef load(work, x): work[:] = x\n"
        "def f(x): return load(WORK, x) or WORK.sum()"
    )
    assert own.f(1) == 2
    assert sent(own.f) == bytecode.dumps(own.f)


def test_a_setting_arrives_though_it_lies_in_one_table_with_a_work_array(module):
    own = module(
        "import numpy as np\nGAIN, WORK = np.ones((2, 1))\ndef f(x):\n    WORK[:] = x\n    return GAIN @ WORK"
    )
    own.GAIN[:] = 2
    assert on_a_worker(sent(own.f))(3) == 6


@pytest.mark.parametrize("first", ["ones", "zeros"])
def test_an_array_that_is_replaced_beside_compiled_code_leaves_its_original_alone(module, first):
    own = module(
        f"import ctypes, numpy as np\nP = dict(a=np.{first}(1))\nW = P['a']\n"
        "def f(): return ctypes.c_double(10 * W[0] + P['a'][0]).value"
    )
    own.W = own.W + 2
    assert on_a_worker(sent(own.f))() == own.f()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1452")
def test_an_array_is_set_whose_address_a_library_has_kept(module):
    own = module(
        "import ctypes, numpy as np\nTABLE = np.ones(1)\n"
        "def hand_over(table): return table.ctypes.data\nADDRESS = hand_over(TABLE)\n"
        "def f(): return ctypes.c_double.from_address(ADDRESS).value - TABLE[0]"
    )
    own.TABLE[0] = 2
    assert on_a_worker(sent(own.f))() == 0


KEPT = """import ctypes, types, numpy as np
def hand_over(work): return work.ctypes.data
{}
ADDRESS = hand_over({work})
def f(x):
    ctypes.memmove(ADDRESS, np.float64(x).tobytes(), 8)
    return {work}.sum()
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1452")
def test_a_library_still_fills_the_array_whose_address_it_has_kept_after_a_trial(module):
    own = module(KEPT.format("WORK = np.zeros(1)", work="WORK"))
    assert own.f(7) == 7
    assert on_a_worker(sent(own.f))(2) == 2


def test_an_array_that_is_also_a_default_can_be_set_beside_compiled_code(module):
    own = module(
        "import ctypes, numpy as np\nW = np.zeros(1)\n"
        "def g(w=W): return w[0]\ndef f(): return ctypes.c_double(g() * W[0]).value"
    )
    own.W[:] = 3
    assert on_a_worker(sent(own.f))() == 9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1454")
def test_a_work_array_that_a_library_fills_is_no_setting(module):
    own = module(
        "import ctypes, numpy as np\nWORK = np.zeros(1)\n"
        "def f(x): return ctypes.memmove(WORK.ctypes, np.float64(x).tobytes(), 8) and WORK.sum()"
    )
    assert own.f(1) == 1
    assert sent(own.f) == bytecode.dumps(own.f)


HANDLE = """import ctypes, mmap, types
STATE, MEMORY = types.SimpleNamespace(n=0, handle=0), []
def create(n):
    MEMORY.append(mmap.mmap(-1, n))
    return ctypes.addressof(ctypes.c_char.from_buffer(MEMORY[-1]))
def prepare(state, n): state.n, state.handle = n, create(n)
def f(n):
    if STATE.n != n: prepare(STATE, n)
    return STATE.handle and len(MEMORY)
"""


def test_an_address_stays_behind_that_was_stored_through_an_argument(module):
    own = module(HANDLE)
    assert own.f(8) == 1
    assert on_a_worker(sent(own.f))(8) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1453")
def test_a_librarys_handle_stays_behind_that_was_stored_through_an_argument(module):
    own = module(
        "import os, types\nSTATE = types.SimpleNamespace(handle=None)\n"
        "def prepare(state): state.handle = os.getpid()\ndef f(): return STATE.handle or prepare(STATE)"
    )
    own.f()
    assert sent(own.f) == bytecode.dumps(own.f)


def test_a_flag_stays_behind_though_a_setting_has_the_name_of_a_result(module):
    own = module(
        "READY, OPTIONS = False, dict(gain=5)\ndef f():\n    global READY\n"
        "    out = dict(sets_up=not READY)\n"
        "    READY, out['gain'] = True, OPTIONS['gain']\n    return out"
    )
    own.OPTIONS["gain"] = 2
    own.f()
    assert on_a_worker(sent(own.f))() == {"sets_up": True, "gain": 2}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1776")
def test_a_flag_stays_behind_that_is_stored_under_a_computed_name(module):
    own = module(
        "import threading, types\nS = types.SimpleNamespace(n=0, lock=None)\ndef f():\n    if not S.n:\n"
        "        for key, value in dict(n=1, lock=threading.Lock()).items(): setattr(S, key, value)\n"
        "    return S.lock is not None"
    )
    own.f()
    assert on_a_worker(sent(own.f))()
