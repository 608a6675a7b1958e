"""Which functions count as changing their own variables, and what their results then say."""

import numpy as np
import pytest
import xarray as xr

from tailrace.executor.runner import Runner
from tailrace.graph import compile_job
from tailrace.protocol.control.jobs import Steps, Timestamp
from tailrace.protocol.control.placement import Pipeline
from tailrace.protocol.restarts import first_copies
from tailrace.protocol.state import fresh_copies
from tailrace.protocol.state.fresh_copies import Copies, Watched
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Segment
from tailrace.protocol.wire import tasks
from tests.unit.executor.copies.travel import script
from tests.unit.harness import Simulation

SIM = Simulation({"x": np.zeros((3, 8))}, (4,))
HEAD = "import collections, functools, itertools, threading, numpy as np, scipy.stats, tailrace\n"
CHANGING = [
    "seen = []\ndef f(_): seen.append(1); return 0",
    "n = 0\ndef f(_): global n; n += 1; return 0",
    "def f(_, total=np.zeros(1 << 18)): total[-1] += 1; return 0",
    "def f(_): f.n = getattr(f, 'n', 0) + 1; return 0",
    "def make(n=0):\n def f(_): nonlocal n; n += 1; return 0\n return f\nf = make()",
    "class F:\n n = 0\n def __call__(self, _): F.n += 1; return 0\nf = F()",
    "class F:\n n = 0\n def on(self, _): self.n += 1; return 0\nf = F().on",
    "class F:\n __slots__ = 'n'\n def __call__(self, _): self.n = 1; return 0\nf = F()",
    "class F:\n n = 0\n __getstate__ = lambda _: {}\n def on(self, _): self.n += 1; return 0\nf = F().on",
    "f = functools.partial(lambda recent, t: recent.append(t) or 0, collections.deque(maxlen=2))",
    "lock, seen = threading.Lock(), {0: set()}\ndef f(t):\n with lock: seen[0].add(t)\n return 0",
    "left = None\ndef f(_): global left; left = left or (n for n in range(9)); return next(left)",
]
UNCHANGING = [
    "def f(t): return t",
    "table = np.arange(1 << 18)\ndef f(t): own = table.copy(); own += 1; return own[0]",
    "@functools.cache\ndef g(t): return t\ndef f(t): return g(float(t))",
    "rng = tailrace.noise()\ndef f(_): return rng.random()",
    "d = scipy.stats.norm()\ndef f(_): return d.rvs() + np.random.random()",
    "lock = threading.Lock()\ndef f(t):\n import wave\n with lock: return t",
    "class F:\n @property\n def n(self): return 1\n def __call__(self, _): return self.n\nf = F()",
]


def reports(function, steps):
    """What one executor says of its copies on each of the steps."""
    x = SIM["x"].time.apply(function, shape=(), dtype=float)
    runner, emitted = Runner(), []
    runner.receive(
        tasks.Load(0, 0, [0, 0], -1), compile_job("job", {"x": x}, None).analyses[0].program.pack()
    )
    for step in steps:
        runner.receive(tasks.Begin(step, []))
    for step in steps:
        runner.receive(Timestamp(step, step))
        while runner.next_step() is not None:
            emitted += runner.work()
    return [said.reason or said.copies for said, _ in emitted if isinstance(said, tasks.Outcome)]


@pytest.mark.parametrize("text", CHANGING + UNCHANGING)
@pytest.mark.parametrize("is_in_module", [False, True])
def test_a_change_is_seen_wherever_the_function_keeps_it(text, is_in_module, module):
    function = module(HEAD + text).f if is_in_module else script(HEAD + text)["f"]
    assert reports(function, [4, 5]) == [Copies(4, text in CHANGING)] * 2


@pytest.mark.parametrize(
    "opened", ["open_dataset(PATH)", "load_dataset(PATH)", "open_dataset(PATH, chunks={})"]
)
@pytest.mark.parametrize(
    ("use", "is_changed"),
    [
        ("D.level + D.gain.values[0] + D.gain.interp(x=0.5) + len(D.gain.attrs)", False),
        ("GAIN.sel(x=1.0) + GAIN.mean()", False),
        ("D.gain.__setitem__(0, t) or 0", True),
        ("GAIN.attrs.update(last=t) or 0", True),
    ],
)
def test_reading_a_dataset_is_no_change_but_writing_to_it_is(opened, use, is_changed, tmp_path):
    xr.Dataset({"gain": ("x", [1.0, 2.0]), "level": 3.0}, {"x": [0.0, 1.0]}).to_netcdf(
        path := tmp_path / "a.nc"
    )
    text = f"import xarray\nPATH = {str(path)!r}\nD = xarray.{opened}\nGAIN = D.gain\n"
    names = script(f"{text}def f(t): return float({use})")
    with names["D"]:
        assert reports(names["f"], [4, 5]) == [Copies(4, is_changed)] * 2


@pytest.mark.parametrize(
    ("held", "use", "is_changed"),
    [
        ("pint.UnitRegistry()", "(t * D.m).to('km').magnitude", False),
        ("pint.get_application_registry()", "(t * D.m).to('mm').magnitude", False),
        ("functools.cache(lambda: pint.UnitRegistry())", "(t * D().m).to('km').magnitude", False),
        ("pint.Quantity(np.zeros(2), 'm')", "D.__iadd__(t * D.units)[0].magnitude", True),
        ("zarr.open_array(f'{PATH}/gain', mode='r')", "D[0]", False),
        ("zarr.zeros(2)", "D[0]", False),
        ("zarr.zeros(2)", "D.__setitem__(0, t) or 0", True),
        ("zarr.zeros(2)", "D.attrs.update(last=float(t)) or 0", True),
        ("xarray.open_datatree(PATH)", "D['gain'].values[0] + D['inner/gain'].sum()", False),
        ("xarray.open_datatree(PATH)", "D['inner/gain'].__setitem__(0, t) or 0", True),
        ("np.vectorize(lambda t: t + 1, otypes=[float])", "D(t)", False),
        ("np.vectorize(lambda t, seen=[]: seen.append(t) or 0, otypes=[float])", "D(t)", True),
    ],
)
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_what_a_library_notes_for_itself_is_no_change(held, use, is_changed, tmp_path):
    gains = xr.Dataset({"gain": ("x", [1.0, 2.0])})
    xr.DataTree.from_dict({"/": gains, "inner": gains}).to_zarr(path := tmp_path / "a.zarr")
    text = f"{HEAD}import pint, xarray, zarr\nPATH = {str(path)!r}\nD = {held}\n"
    assert reports(script(f"{text}def f(t): return float({use})")["f"], [4, 5])[-1] == Copies(4, is_changed)


def test_a_change_counts_from_the_step_that_makes_it():
    alarms = []
    said = reports(lambda time: time == 1 and bool(alarms.append(time)), range(3))
    assert [copies.have_changed for copies in said] == [False, True, True]


def test_a_change_on_any_worker_reaches_the_result():
    seen, data = [], np.zeros((2, 8))
    data[1, 0] = 1
    sim = Simulation({"x": data}, (4,))
    x = sim["x"].map_blocks(lambda block: seen.extend(block[block > 0]) or block, dtype=float)
    sim.run(x.sum(axis=1), workers=4, primaries=[0, 1, 2, 3, 3])
    assert sim.last_run.outcomes[1][0].copies == Copies(0, True)


@pytest.mark.parametrize("cache", ["functools.cache", "functools.lru_cache(2)"])
@pytest.mark.parametrize(
    ("result", "use", "is_changed"),
    [
        ("[]", "kept().append(t) or 0", True),
        ("np.random.default_rng(0)", "kept().random()", True),
        ("np.arange(1 << 18)", "kept()[1] + kept(t)[1]", False),
        ("scipy.stats.norm()", "kept().pdf(t)", False),
    ],
)
def test_a_new_entry_of_a_cache_is_no_change_but_a_write_to_an_old_one_is(cache, result, use, is_changed):
    function = script(f"{HEAD}@{cache}\ndef kept(*_): return {result}\ndef f(t): return {use}")["f"]
    assert reports(function, [4, 5, 6])[-1] == Copies(4, is_changed)


@pytest.mark.parametrize(
    ("known", "behind_step", "since"),
    [
        (Copies(0, True), Copies(0, True), None),
        (Copies(0, False), Copies(6, False), None),
        (Copies(0, False), Copies(6, True), None),
        (Copies(0, True), Copies(6, False), 6),
        (Copies(6, False, since=6, is_in_doubt=True), Copies(6, True), 6),
        (Copies(6, True, since=6, was_announced=True), Copies(9, False), 9),
    ],
)
def test_a_fresh_copy_is_announced_if_an_earlier_one_has_or_may_have_changed(known, behind_step, since):
    after = fresh_copies.after_step(known, behind_step)
    assert (after.since, "state=" in after.remark) == (since, since is not None)


def test_steps_that_were_lost_with_the_coordinators_leave_a_doubt():
    after = fresh_copies.after_step(Copies(0, False), Copies(6, False), forfeited=5)
    assert (after.since, after.remark) == (6, "")


@pytest.mark.parametrize(
    ("end", "earlier", "since", "has_remark"),
    [
        (None, None, 10, False),
        (10, Copies(0, False), None, False),
        (9, Copies(0, False), None, False),
        (8, Copies(0, False), 10, False),
        (8, Copies(0, True), 10, True),
        (10, Copies(4, False, since=4, was_announced=True), 4, False),
        (10, Copies(4, False, since=4), 4, True),
        (20, Copies(14, False, since=14, was_announced=True), 10, True),
        (20, Copies(14, False, since=14, is_in_doubt=True), 10, False),
    ],
)
def test_a_restart_goes_by_what_its_parent_is_known_to_have_done(end, earlier, since, has_remark):
    """The analysis takes the even steps. A trial, which the restart does not follow, saw no change."""
    segments = [
        Segment(Leg("parent"), 0, 20, watched=(Watched("x", end, earlier),) if earlier else ()),
        Segment(Leg("trial"), 0, 30, watched=(Watched("x", 30, Copies(0, False)),)),
        Segment(Leg("restart"), 10, 10, follows=Leg("parent")),
    ]
    pipeline = Pipeline(1, "x", Steps(start=10, stride=2), depth=0)
    first = first_copies.in_history(segments, Leg("restart"), pipeline, 10, Copies(10, False))
    assert (first.since, bool(first.remark)) == (since, has_remark)


@pytest.mark.parametrize(
    ("account", "since", "has_remark"),
    [
        ((), 10, False),
        ((Watched("x", 10, Copies(0, False)),), None, False),
        ((Watched("x", 1, Copies(0, True)),), 10, True),
        ((Watched("x", 11, Copies(10, True)),), 10, False),
    ],
)
def test_a_replacement_goes_by_the_job_before_it_and_never_by_itself(account, since, has_remark):
    segments, pipeline = (
        [Segment(Leg("run"), 0, 0, watched=account)],
        Pipeline(1, "x", Steps(start=10), depth=0),
    )
    first = first_copies.in_history(
        segments, Leg("run"), pipeline, 10, Copies(10, False), is_replacement=True
    )
    assert (first.since, bool(first.remark)) == (since, has_remark)
