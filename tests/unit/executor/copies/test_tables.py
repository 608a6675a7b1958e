"""Large arrays in a copy: they travel once, and calls still cannot change them for each other."""

import numpy as np
import pytest

import tailrace
from tailrace.campaign.recipe_modules import pack_recipe
from tailrace.graph import compile_job
from tailrace.protocol.wire import documents, fragments
from tests.unit.executor.copies.travel import on_a_worker, script, sent
from tests.unit.harness import Simulation

SIM = Simulation({"x": np.ones((3, 2))}, (2,))
TABLE_BYTES = 24 << 20
HEAD = f"import numpy as np\nTABLE = np.arange({TABLE_BYTES // 8}.0)\n"


def test_a_table_that_ten_calls_share_travels_once(module):
    own = module(HEAD)

    def total(x):
        return sum(x.apply(lambda a, n=n: own.TABLE[n], shape=(), dtype=float) for n in range(10))

    assert TABLE_BYTES < len(SIM.compile(total(SIM["x"])).program.pack()) < 1.01 * TABLE_BYTES
    assert TABLE_BYTES < len(pack_recipe(total)) < 1.01 * TABLE_BYTES
    assert SIM.values(total(SIM["x"])) == [45] * 3


def test_so_does_one_that_ten_analyses_share(module):
    own = module(HEAD)
    analyses = {
        f"x{n}": SIM["x"].apply(lambda a, n=n: own.TABLE[n], shape=(), dtype=float) for n in range(10)
    }
    job, apart = fragments.split(compile_job("job", analyses, None))
    sent_bytes = len(documents.pack(job)) + sum(len(fragment) for own in apart for fragment in own)
    assert TABLE_BYTES < sent_bytes < 1.01 * TABLE_BYTES


def test_two_calls_that_are_alike_each_write_to_a_table_of_their_own(module):
    own = module(f"{HEAD}def count(a):\n    TABLE[0] += 1\n    return TABLE[0]")
    one, other = (SIM["x"].apply(own.count, shape=(), dtype=float) for _ in range(2))
    assert SIM.values(10 * one + other, workers=1) == [11, 22, 33]
    assert own.TABLE[0] == 0


def test_a_change_between_two_calls_makes_two_tables(module):
    own = module(f"{HEAD}def f(a): return TABLE[-1]")
    one = SIM["x"].apply(own.f, shape=(), dtype=float)
    own.TABLE[-1] += 5
    assert SIM.values(SIM["x"].apply(own.f, shape=(), dtype=float) - one) == [5] * 3


def test_a_state_and_a_result_do_not_carry_the_table_of_their_class(module):
    own = module(
        f"{HEAD}class Total:\n    def __init__(self, n): self.n = n\n"
        "    def plus(self, a): return Total(self.n + TABLE[2] * a[0])"
    )
    totals = SIM.values(tailrace.scan(lambda old, a: (old.plus(a),) * 2, own.Total(0), SIM["x"]))
    assert [(type(total), total.n) for total in totals] == [(own.Total, n) for n in (2, 4, 6)]


def test_a_slice_and_a_column_travel_without_the_rest_of_their_table(module):
    own = module(
        f"{HEAD}A, B = TABLE.reshape(4, -1).T[:2]\nC = TABLE[-2:]\ndef f(): return A[0] + B[0] + len(C)"
    )
    assert len(pickled := sent(own.f)) < 10_000
    assert on_a_worker(pickled)() == 3


@pytest.mark.parametrize("size", [4, 1 << 14])
@pytest.mark.parametrize(
    "view",
    [
        "W[:2]",
        "W[::-2]",
        "W.reshape(2, -1).T",
        "W.view(complex).imag",
        "np.broadcast_to(W[1:2], (3, 3))",
        "np.lib.stride_tricks.sliding_window_view(W, 2)",
        "np.ma.array(W[:2], mask=[1, 0])",
    ],
)
def test_a_view_follows_its_work_array(view, size):
    f = script(f"W = np.zeros({size})\nV = {view}\ndef f(x):\n    W[:] = x\n    return V.sum()", np=np)["f"]
    assert on_a_worker(sent(f))(np.arange(size) + 1) == f(np.arange(size) + 1)
