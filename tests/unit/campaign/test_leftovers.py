"""What a trial call leaves in a variable resets no state if no function can read it, and else it does."""

import ast
import runpy
import sys
from types import CellType

import pytest
from msgspec.structs import replace

from tailrace.campaign import digests, leftovers, recipes
from tailrace.executor.copies.pickler import ByValuePickler
from tailrace.protocol.state.snapshots import History
from tailrace.scheduler.jobs import restore_sources
from tests.unit.campaign.test_identity import RECIPE, analysis_of, history_of, restart, submitted

HEAD = "import collections, functools, types, numpy as np\n"
UNREAD = {
    "a sum": "T = 0\ndef f(x):\n    global T\n    T += x[0]\n    return x[1]",
    "a list": "T = []\ndef f(x):\n    T.append(x[0])\n    return x[1]",
    "a new key": "T = {}\ndef f(x):\n    T['f'] = T.get('f', 0) + x[0]\n    return x[1]",
    "a default": "T = collections.defaultdict(list)\ndef f(x):\n    T['f'].append(x[0])\n    return x[1]",
    "an attribute": "T = types.SimpleNamespace(t=0)\ndef f(x):\n    T.t += x[0]\n    return x[1]",
    "beside an option": "T = dict(g=2, t=0)\ndef f(x):\n    T['t'] += x[0]\n    return T['g'] * x[1]",
    "in a closure": (
        "def timed(g):\n    t = 0\n    @functools.wraps(g)\n    def run(x):\n        nonlocal t\n"
        "        t += x[0]\n        return g(x)\n    return run\n@timed\ndef f(x): return x[1]"
    ),
    "a work array": "W = np.zeros(4)\ndef f(x):\n    W[:] = x\n    return W.sum()",
    "an output": "W = np.zeros(4)\ndef f(x):\n    np.abs(x, out=W)\n    return W.sum()",
    "the last result": "W = None\ndef f(x):\n    global W\n    W = 2 * x\n    return W.sum()",
}
READ = {
    "a reference": "R = None\ndef f(x):\n    global R\n    if R is None: R = x\n    return (x - R).sum()",
    "a sum": "T = 0\ndef f(x):\n    global T\n    T += x[0]\n    return T",
    "by another function": "T = []\ndef g(): return T[0]\ndef f(x):\n    T.append(x[0])\n    return g()",
    "by its values": "T = dict(t=0)\ndef f(x):\n    T['t'] += x[0]\n    return sum(T.values())",
    "by its key": "T = dict(t=0)\ndef f(x):\n    T['t'] += x[0]\n    return T.get('t')",
    "moved": "T = dict(a=0)\ndef f(x):\n    T['b'] = T['a']\n    T['a'] = x[0]\n    return T['b']",
    "by a setter": (
        "class C:\n    def append(self, t): self.out[:] = self.t = getattr(self, 't', t)\nT = dict(c=C())\n"
        "def f(x):\n    T['c'].out = out = np.zeros(1)\n    T['c'].append(x[0])\n    return out[0]"
    ),
    "before it is filled": "W = np.zeros(4)\ndef f(x):\n    old = W.sum()\n    W[:] = x\n    return old",
    "as it is filled": "W = np.zeros(4)\ndef f(x):\n    W[:] = W + x\n    return W.sum()",
    "filled in part": "W = np.zeros(4)\ndef f(x):\n    W[: int(x[0])] = 7\n    return W.sum()",
    "filled at times": "W = np.zeros(4)\ndef f(x):\n    if x[0]: W[:] = x\n    return W.sum()",
    "masked": "W = np.zeros(4)\ndef f(x):\n    np.abs(x, out=W, where=x > 0)\n    return W.sum()",
}


def after_trials(folder, helper):
    head = "from beside import f\nf(np.full(4, {}.0))"
    return restart(*(submitted(folder / f"{n}", head.format(n), HEAD + helper) for n in (1, 2)))


@pytest.mark.parametrize("case", UNREAD)
def test_what_no_function_can_read_resets_no_state(tmp_path, case):
    assert after_trials(tmp_path, UNREAD[case]).origin


@pytest.mark.parametrize("case", READ)
def test_what_a_function_can_read_is_a_change(tmp_path, case):
    assert after_trials(tmp_path, READ[case]).note.endswith("its definition has changed")


@pytest.mark.parametrize(
    "text",
    [
        "T = dict(g=#, t=0)\ndef f(x):\n    T['t'] += 1\n    return T['g'] * x[1]",
        "W = np.zeros((#, 4))\ndef f(x):\n    W[:] = x\n    return W.sum()",
        # A library may have kept its address.
        "P = np.array([0.0, #])\ndef f(x):\n    P[0] = x[0]\n    return x[1]",
        "T = {#: 0}\ndef f(x):\n    try: T[int(x[0])] += 1\n    except KeyError: return 0\n    return x[1]",
        "T = dict(g=#, t=0)\ndef f(x):\n    T['t'] += 1\n    return eval('T')['g'] * x[1]",
        # Its caller may catch the KeyError.
        "T = {#: 0}\ndef f(x):\n    T[int(x[0])] += 1\n    return x[1]",
        "A, B = [1], [2]\nT = (0, A, B)[#]\ndef f(x):\n    T.append(x[0])\n    return A[-1] - B[-1]",
    ],
)
def test_an_edit_beside_what_is_not_read_is_a_change(tmp_path, text):
    old, new = (submitted(tmp_path / n, text.replace("#", n)) for n in "12")
    assert not restart(old, new).origin


@pytest.mark.parametrize("as_before", [False, True])
@pytest.mark.parametrize("gain", [1, 2])
def test_a_state_goes_on_whose_digest_counted_leftovers(tmp_path, monkeypatch, as_before, gain):
    def packed_with(gain):
        (path := tmp_path / f"{gain}.py").write_text(RECIPE.format(UNREAD["a list"] + f" * {gain}"))
        return recipes.pack(runpy.run_path(str(path))["analyses"])

    calls = []
    compile_recipe = recipes.compile_recipe
    monkeypatch.setattr(
        recipes, "compile_recipe", lambda *given: calls.append(given) or compile_recipe(*given)
    )
    new = analysis_of(packed_with(gain))
    packed, run, order = calls[0]
    run = replace(run, first_step=5)
    with digests.counting_leftovers():
        old = recipes._compile_signed(*recipes._traced(packed_with(1), run, order, as_before), order)
    signature = old.analyses[0].states.signature
    saved = history_of(signature if as_before else replace(signature, blocks=new.states.signature.blocks))
    assert not restore_sources.restore_source_of(2, new, saved, None, 5).origin
    job = compile_recipe(packed, run, order)
    saved = History(saved.segments, recipes.with_present_digests(saved.snapshots, job, packed, run, order))
    assert bool(restore_sources.restore_source_of(2, new, saved, None, 5).origin) == (gain == 1)


def test_a_long_formula_is_not_walked_again_for_each_of_its_names(monkeypatch):
    def nodes_walked(lines):
        text = "def f(x):\n" + "".join(f"    x{n} = x + {n}\n" for n in range(lines))
        exec(text, scope := {})
        seen.clear()
        leftovers.reads_in(ast.parse(text).body[0], scope["f"].__code__)
        return len(seen)

    seen, walk = [], ast.walk
    monkeypatch.setattr(ast, "walk", lambda node: (seen.append(each) or each for each in walk(node)))
    assert nodes_walked(200) < 3 * nodes_walked(100)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1865")
def test_a_timing_in_an_object_resets_no_state(tmp_path):
    helper = (
        "class C:\n    t = 0\n    def f(self, x):\n        self.t += x[0]\n        return x[1]\nf = C().f"
    )
    assert after_trials(tmp_path, helper).origin


@pytest.mark.parametrize(
    "place", [":", pytest.param("1:-1", marks=pytest.mark.xfail(strict=True, reason="bug 1864"))]
)
def test_a_work_array_resets_no_state_though_it_goes_along_with_a_setting(tmp_path, monkeypatch, place):
    (tmp_path / "own.py").write_text(
        f"{HEAD}C, W = dict(g=5), np.zeros(4)\ndef f(x):\n    out = {{}}\n    W[{place}] = x[0]\n"
        "    out['g'] = W[1] * C['g']\n    return sum(out.values())"
    )
    monkeypatch.syspath_prepend(tmp_path)

    def after_trial(number):
        head = f"from own import C, f\nC['g'] = 2\nf(np.full(4, {number}))"
        try:
            return submitted(tmp_path / number, head)
        finally:
            del sys.modules["own"]

    assert restart(after_trial("1"), after_trial("2")).origin


def packed(path, text):
    path.write_text(text)
    return recipes.pack(runpy.run_path(str(path))["analyses"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2144")
def test_a_function_with_a_counter_has_the_definition_that_earlier_releases_gave_it(tmp_path):
    recipe = packed(tmp_path / "edge.py", RECIPE.format(UNREAD["a sum"]))
    with digests.counting_leftovers():
        earlier = analysis_of(recipe)
    assert analysis_of(recipe).definition == earlier.definition


SIBLINGS = """import tailrace
def make():
    table = None
    def one(x):
        return (table or [2])[0] * x.sum()
    def other():
        nonlocal table
        table = [2]
    return one, other
one, other = make()
def analyses(arrays):
    other()
    return {"x": tailrace.time_average(next(iter(arrays.values())).apply(one, shape=(), dtype=float))}
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2143")
def test_an_earlier_releases_state_goes_on_though_a_trial_fills_a_shared_memo(tmp_path, monkeypatch):
    def with_cells_of_its_own(pickler, function, reduce=ByValuePickler._reduce_function):
        make, (code, home, cells), *rest = reduce(pickler, function)
        return make, (code, home, cells and tuple(CellType(cell.cell_contents) for cell in cells)), *rest

    with monkeypatch.context() as earlier_release:
        earlier_release.setattr(ByValuePickler, "_reduce_function", with_cells_of_its_own)
        old = analysis_of(packed(tmp_path / "edge.py", SIBLINGS))
    new = analysis_of(packed(tmp_path / "edge.py", SIBLINGS))
    assert new.states.signature.scans == old.states.signature.scans
