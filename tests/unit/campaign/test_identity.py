"""What counts as the same analysis when a campaign restarts."""

import dataclasses
import inspect
import linecache
import pickle
import runpy
import sys
from contextlib import nullcontext
from functools import partial
from importlib import import_module
from itertools import pairwise
from types import FunctionType
from unittest import mock

import cloudpickle
import dask.array as da
import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.campaign import earlier_lags, recipes
from tailrace.campaign.identity import digests, earlier_releases, packages, sources, work_arrays
from tailrace.executor.copies import ownership
from tailrace.executor.copies.taking import Copy
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.control.jobs import NO_ROLE
from tailrace.protocol.restarts import adoption, changes, reads
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import History, Segment, Signature, Snapshot
from tailrace.protocol.wire import campaign_messages
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.jobs import restore_sources
from tests.unit.campaign.test_campaign_states import compiled
from tests.unit.graph.test_particles import simulation

RECIPE = """import dataclasses, functools, typing
import dask.array as da, numpy as np, tailrace
{}
def analyses(arrays):
    return {{"x": tailrace.time_average(arrays["phi"].apply(f, shape=(), dtype=float))}}
"""


def analysis_of(packed, cluster=1, **labels):
    blocks = [{"phi": tailrace.Block((4,), (0,), (4,), "float64", **labels)}]
    run = Run(Leg("run"), assemble(blocks), [""], [None], 0.2)
    order = campaign_messages.Compile(cluster, "job", run.id, None, "", 1 << 30, cluster)
    return recipes.compile_recipe(packed, run, order).job.analyses[0]


def history_of(signature):
    return History(
        [Segment(Leg("a"), 0, 5), Segment(Leg("b"), 5, 5, Leg("a"))],
        [Snapshot("x", signature, 1, Leg("a"), 1, 1, 4, 5, True, since=0)],
    )


def restart(old, new):
    """The restore source of `new` in a run that restarts where `old` has left a state."""
    return restore_sources.restore_source_of(2, new, history_of(old.states.signature), None, 5)


def submitted(folder, head, helper="", cluster=1):
    """The analysis of a recipe's file, as a worker compiles it that has none of the analyst's files."""
    folder.mkdir()
    (folder / "recipe.py").write_text(RECIPE.format(head))
    (folder / "beside.py").write_text(helper)
    sys.path.insert(0, str(folder))
    try:
        recipe = runpy.run_path(str(folder / "recipe.py"))["analyses"]
        if "beside" in sys.modules:
            cloudpickle.register_pickle_by_value(sys.modules["beside"])
        packed = recipes.pack(recipe)
    finally:
        sys.path.remove(str(folder))
        if module := sys.modules.pop("beside", None):
            cloudpickle.unregister_pickle_by_value(module)
    for file in folder.glob("*.py"):
        file.unlink()
    return analysis_of(packed, cluster)


EDITS = {
    "a literal": ("def f(x): return # * x.sum()", ""),
    "a default": ("G = #\ndef f(x, gain=G): return gain * x.sum()", ""),
    "the second lambda of a line": ("g, f = lambda x: 3 * x.sum(), lambda x: # * x.sum()", ""),
    "a closure": ("def make(g): return lambda x: g * x.sum()\nf = make(#)", ""),
    "an array": ("W = np.full(4, #)\ndef f(x): return W @ x", ""),
    "a Dask array": ("W = da.from_array(np.full(4, #))\ndef f(x): return W.compute() @ x", ""),
    "a DataArray": ("import xarray\nW = xarray.DataArray([1], {'r': [#]})\ndef f(x): return W.r.item()", ""),
    "a class attribute": ("class C:\n    g = (#,)\ndef f(x): return C.g[0] * x.sum()", ""),
    "a property": ("class C:\n    @property\n    def g(self): return #\ndef f(x): return C().g * x[0]", ""),
    "a dataclass": ("@dataclasses.dataclass\nclass C:\n    g: int = #\ndef f(x): return C().g * x[0]", ""),
    "a named tuple": ("class C(typing.NamedTuple):\n    g: int\nc = C(#)\ndef f(x): return c.g * x[0]", ""),
    "a vectorised function": ("g = np.vectorize(lambda v: # * v)\ndef f(x): return g(x).sum()", ""),
    "a marked function": ("f = tailrace.without_copies(lambda x: # * x.sum())", ""),
    "a dataclass with slots": (
        "@dataclasses.dataclass(slots=True)\nclass C:\n    g: int = #\ndef f(x): return C().g * x[0]",
        "",
    ),
    "an attribute between underscores": ("class C:\n    _g_ = #\ndef f(x): return C._g_ * x[0]", ""),
    "a DataArray's number": (
        "import xarray\nW = xarray.DataArray(0, attrs={'g': #})\ndef f(x): return W.g",
        "",
    ),
    "a DataArray's text": (
        "import xarray\nW = xarray.DataArray(0, attrs={'g': '#'})\ndef f(x): return float(W.g)",
        "",
    ),
    "a DataArray's name": (
        "import xarray\nW = xarray.DataArray(0, name='#')\ndef f(x): return float(W.name)",
        "",
    ),
    "the units of a DataArray's coordinate": (
        "import xarray\nW = xarray.DataArray([0], [('r', [0], {'units': '#'})])\n"
        "def f(x): return float(W.r.units)",
        "",
    ),
    "a decorated special method": (
        "class C:\n    @np.errstate(divide='ignore')\n    def __call__(self, x): return # * x[0]\nf = C()",
        "",
    ),
    "a cached special method": (
        "class C:\n    @functools.cache\n    def __getitem__(self, n): return #\ndef f(x): return C()[0]",
        "",
    ),
    "a partial special method": (
        "class C:\n    __call__ = functools.partialmethod(lambda self, x, g: g, g=#)\nf = C()",
        "",
    ),
    "an array's unit": (
        "class Q(np.ndarray):\n    def __reduce__(self): return make, (self.unit,)\n"
        "def make(unit):\n    q = np.ones(1).view(Q)\n    q.unit = unit\n    return q\n"
        "W = make(#)\ndef f(x): return W.unit",
        "",
    ),
    "an array's class": ("W = [0, np.array, np.matrix][#]([[1]])\ndef f(x): return (W * W).sum()", ""),
    "a field's metadata": (
        "@dataclasses.dataclass\nclass C:\n    g: int = dataclasses.field(metadata={'g': #})\n"
        "def f(x): return dataclasses.fields(C)[0].metadata['g']",
        "",
    ),
    "an annotation": ("class C:\n    g: '#'\ndef f(x): return int(C.__annotations__['g'])", ""),
    "a metaclass": ("class M(type):\n    g = #\nclass C(metaclass=M): pass\ndef f(x): return C.g", ""),
    "a member's attribute": (
        "import enum\nclass C(enum.Enum):\n    D = 1\nC.D.g = #\ndef f(x): return C.D.g",
        "",
    ),
    "a default of a library's closure": (
        "exec(compile('def make(g): return lambda x, g=g: g', '/site-packages/a.py', 'exec'))\nf = make(#)",
        "",
    ),
    "a submodule that is handed on": (
        "import beside\nbeside.inner, beside.G = beside, #\ndef g(m): return m.G\n"
        "def f(x): return g(beside.inner)",
        "G = 0",
    ),
    "a signature for Numba": (
        "import numba\ng = numba.njit('i#(i8)')(lambda n: n)\ndef f(x): return g(300)",
        "",
    ),
    "a value behind a module's __getattr__": (
        "import beside\nbeside._G = #\ndef f(x): return beside.gain",
        "def __getattr__(name):\n    if name == 'gain': return _G\n    raise AttributeError(name)",
    ),
    "a long double": ("W = np.longdouble(#) / 3\ndef f(x): return W", ""),
    "a path": ("import pathlib\nP = pathlib.Path('/data/#')\ndef f(x): return int(P.name)", ""),
    "a fill value": ("W = np.ma.array([0], mask=True, fill_value=#)\ndef f(x): return W.filled()[0]", ""),
    "a module that is handed on": (
        "import beside\nbeside.G = #\ndef g(m): return m.G\ndef f(x): return g(beside)",
        "G = 0",
    ),
    "a helper's function": ("import beside\ndef f(x): return beside.g(x)", "def g(x): return # * x.sum()"),
    "a helper's setting": ("import beside\ndef f(x): return getattr(beside, 'G') * x.sum()", "G = #"),
}


@pytest.mark.filterwarnings("ignore:the matrix subclass")
@pytest.mark.parametrize("edit", EDITS)
def test_an_edit_starts_a_state_afresh_and_the_same_text_goes_on_elsewhere(tmp_path, edit):
    if "Numba" in edit:
        pytest.importorskip("numba")

    def version(name, gain, cluster):
        return submitted(tmp_path / name, *(text.replace("#", gain) for text in EDITS[edit]), cluster)

    old = version("old", "1", cluster=1)
    assert restart(old, version("same", "1", cluster=2)).origin
    assert "its definition has changed" in restart(old, version("new", "2", cluster=1)).note


def test_a_module_that_a_function_imports_when_it_runs_counts_too(tmp_path, monkeypatch):
    def f(x):
        from late_import import settings

        return settings.GAIN * x.sum()

    def with_gain(gain):
        (package := tmp_path / f"{gain}" / "late_import").mkdir(parents=True)
        (package / "settings.py").write_text(f"GAIN = {gain}")
        with monkeypatch.context() as patches, mock.patch.dict(sys.modules):
            patches.syspath_prepend(package.parent)
            return compiled(lambda x: tailrace.time_average(x.apply(f, shape=(), dtype=float))).analyses[0]

    assert not restart(with_gain(1), with_gain(2)).origin


def test_a_comment_does_not_count_above_a_function_that_numba_vectorises(tmp_path):
    pytest.importorskip("numba")
    head = "import numba\ng = numba.vectorize(lambda v: 2 * v)\ndef f(x): return g(x).sum()"
    assert restart(submitted(tmp_path / "old", head), submitted(tmp_path / "new", f"# New.\n{head}")).origin


@pytest.mark.parametrize(("use", "goes_on"), [("beside.G", True), ("beside.__dict__['H']", False)])
def test_a_helpers_setting_counts_only_if_the_function_may_use_it(tmp_path, use, goes_on):
    head = f"import beside\ndef f(x): return {use} * x.sum()"
    old, new = (submitted(tmp_path / limit, head, f"G = 1\nH = {limit}") for limit in "12")
    assert bool(restart(old, new).origin) == goes_on


def test_comments_and_layout_do_not_count(tmp_path):
    old = submitted(tmp_path / "old", "def f(x): return 2*x.sum()")
    new = '\n\nOTHER = 1\ndef f(x):\n    "Twice the sum."\n    return (\n 2 * x.sum()  # Why?\n)'
    assert restart(old, submitted(tmp_path / "new", new, cluster=2)).origin


def test_a_constant_counts_as_it_was_at_the_call():
    def with_first_gain(first):
        def analysis(x):
            gains = np.array([first])
            average = tailrace.time_average(x * gains)
            gains[0] = 7
            return average

        return compiled(analysis).analyses[0]

    assert not restart(with_first_gain(1), with_first_gain(2)).origin


def test_a_distribution_counts_by_its_parameters_and_not_by_numpys_global_generator():
    stats = pytest.importorskip("scipy.stats")

    def with_width(width):
        np.random.mtrand._rand.seed()
        normal = stats.norm(0, width)
        return compiled(lambda x: tailrace.time_average(x.map(normal.pdf, elementwise=True))).analyses[0]

    assert restart(with_width(1), with_width(1)).origin
    assert not restart(with_width(1), with_width(2)).origin


def typed_in(text, cluster, version=None):
    variables = {}
    exec(text, variables)
    f = variables["f"]
    return analysis_of(
        recipes.pack(lambda a: {"x": tailrace.scan(f, 0.0, a["phi"], version=version)}), cluster
    )


def test_a_function_without_source_goes_on_until_it_changes():
    add, subtract = (f"def f(old, new): return (old {sign} new,) * 2" for sign in "+-")
    assert restart(typed_in(add, 1), typed_in(add, 1)).origin
    assert not restart(typed_in(add, 1), typed_in(subtract, 1)).origin
    assert restart(typed_in(add, 1), typed_in(add, 2)).origin
    assert restart(typed_in(add, 1, "v"), typed_in(subtract, 2, "v")).origin
    assert not restart(typed_in(add, 1, "v"), typed_in(add, 1, "w")).origin


def test_a_file_that_was_edited_after_it_ran_is_no_source_and_a_notebooks_cell_is(tmp_path, monkeypatch):
    (path := tmp_path / "mine.py").write_text("def f(x): return 1 * x")
    code = runpy.run_path(str(path))["f"].__code__
    assert sources.SourceFile(str(path)).text_of(code)
    path.write_text("def f(x): return 10 * x")
    assert sources.SourceFile(str(path)).text_of(code) is None
    lines = ["import math\n", "def f(x): return math.sin(x)\n"]
    monkeypatch.setitem(linecache.cache, "cell-1", (0, None, lines, "cell-1"))
    (alone,) = compile("\n" + lines[1], "cell-1", "exec").co_consts[:1]
    assert sources.SourceFile("cell-1").text_of(alone)


def test_a_function_keeps_its_text_if_an_edit_after_it_ran_only_moves_it(tmp_path):
    text = "def f(x): return lambda: 2 * x\ng, h = (lambda x: x + 1), (lambda x: x - 1)\n"
    (path := tmp_path / "mine.py").write_text(text)
    codes = [runpy.run_path(str(path))[name].__code__ for name in "fgh"]
    before = [*map(sources.SourceFile(str(path)).text_of, codes)]
    assert len({found.digest for found in before}) == 3
    path.write_text(f"# A comment.\n{text}")
    assert [*map(sources.SourceFile(str(path)).text_of, codes)] == before
    path.write_text(f"# A comment.\n{text.replace('2 *', '2.0 *')}")
    assert [*map(sources.SourceFile(str(path)).text_of, codes)] == [None, *before[1:]]


def test_a_package_is_a_library_wherever_it_is_installed(tmp_path):
    (info := tmp_path / "solver-1.0.dist-info").mkdir()
    (info / "RECORD").write_text("solver/__init__.py,,\n")
    assert ownership.is_library(str(tmp_path / "solver" / "__init__.py"))
    assert not ownership.is_library(str(tmp_path / "wave.py"))


def test_a_version_overrides_the_code_and_nothing_else():
    def averaged(change, version=1, **labels):
        recipe = recipes.pack(lambda a: {"x": tailrace.time_average(change(a["phi"]), version=version)})
        return analysis_of(recipe, **labels)

    old = averaged(np.sin)
    assert restart(old, averaged(np.cos)).origin
    assert restart(old, averaged(lambda x: x[::2])).origin
    assert old.definition != averaged(np.cos).definition
    assert "definition has changed" in restart(old, averaged(np.sin, 2)).note
    assert "had the shape" in restart(old, averaged(lambda x: x[:, 1:])).note
    assert "units" in restart(old, averaged(np.sin, units="V")).note
    assert "coordinates" in restart(old, averaged(np.sin, dims=["r"], coords={"r": np.arange(4.0)})).note


def test_a_partial_state_never_serves_an_analysis_that_may_read_more():
    def sliced(width, split, then=np.positive):
        return compiled(lambda x: then(tailrace.time_average(x)[:, :width]), split).analyses[0]

    old = sliced(2, (2, 1))
    assert restart(old, sliced(2, (2, 1), np.negative)).origin
    assert not restart(old, sliced(36, (2, 1))).origin


def test_a_state_of_format_1_belongs_to_the_definition_that_first_took_it_up():
    sine, cosine = (
        compiled(lambda x, f=f: tailrace.time_average(f(x))).analyses[0] for f in (np.sin, np.cos)
    )
    history = history_of(replace(sine.states.signature, scans="", labels="", whole=""))
    first = restore_sources.restore_source_of(2, sine, history, None, 5)
    assert first.origin and "format 1" in first.remark
    history.snapshots.append(Snapshot("x", first.signature, first.line, Leg("b"), 2, 2, 9, 10, True))
    assert restore_sources.restore_source_of(3, sine, history, None, 5).origin
    assert not restore_sources.restore_source_of(3, cosine, history, None, 5).origin


def test_lags_go_with_a_checkpoint_if_they_feed_a_scan_or_are_small():
    def analysis(f, shape=(36, 20)):
        return compiled(f, shape=shape).analyses[0]

    def work(x, version=None):
        return tailrace.time_average(x - x.lag(1), version=version)

    def taken_up(before, after):
        """The roles of the lags that go on, and of those that do not."""
        old, new = analysis(before), analysis(after)
        assert (source := restart(old, new)).origin and source.with_history
        taken = {match.target.role for match in earlier_lags.matches(old.states, new.states, False) or ()}
        return taken, {slot.role for slot in new.states.history} - taken

    own = {"lag of time", "lag of array phi: float64[36, 20]"}
    assert taken_up(work, lambda x: tailrace.alert(work(x), above=1)) == (own, set())
    assert taken_up(work, lambda x: work(x).lag(2)) == (own, {NO_ROLE})
    assert taken_up(lambda x: work(x, 1), lambda x: tailrace.time_average(x.lag(2), version=1)) == (
        set(),
        own,
    )
    reduced = {"lag of time", "lag of input 0: float64[1, 20]"}
    assert taken_up(lambda x: work(x.max(axis=1), 1), lambda x: work(x.min(axis=1), 1)) == (reduced, set())
    assert analysis(work, (600, 600)).states.history
    for large in tailrace.derivative, lambda x: x.window(200).sum(axis=(1, 2, 3)):
        assert not analysis(large, (600, 600)).states.history
    assert analysis(lambda x: work(x[:, 0]), (600, 600)).states.history


def test_every_analysis_of_a_recipe_has_a_definition_that_owes_nothing_to_the_ranks():
    def mean(x):
        return x.mean(axis=1)

    assert compiled(mean).analyses[0].definition == compiled(mean, (3, 1), cluster=2).analyses[0].definition
    assert compiled(mean).analyses[0].definition != compiled(lambda x: x.max(axis=1)).analyses[0].definition


def test_every_public_way_to_a_virtual_array_is_marked():
    """An unmarked one would start a campaign's states afresh on every new cluster."""
    internal = {"derive", "altered", "without", "__copy__"}
    members = {name: getattr(tailrace, name) for name in tailrace.__all__}
    for kind in tailrace.VirtualArray.__mro__:
        members |= {name: getattr(item, "fget", item) for name, item in vars(kind).items()}
    unmarked = [
        name
        for name, item in members.items()
        if inspect.isfunction(item)
        and (name.startswith("__") or not name.startswith("_"))
        and any(kind in str(item.__annotations__.get("return")) for kind in ("VirtualArray", "Reaction"))
        and not hasattr(item, "__wrapped__")
    ]
    assert set(unmarked) <= internal


def test_a_class_that_is_used_only_while_the_recipe_is_traced_need_not_pickle():
    def analyses(arrays):
        import functools

        class Weights:
            gain = staticmethod(functools.cache(lambda: 2.0))

        def add(total, now):
            return (total + now * Weights.gain(),) * 2

        return {"x": tailrace.scan(add, 0.0, arrays["phi"][:, 0])}

    script = {"__name__": "__main__", "tailrace": tailrace}
    packed = recipes.pack(FunctionType(analyses.__code__, script))
    assert restart(analysis_of(packed), analysis_of(packed, cluster=2)).origin


def test_the_body_of_a_local_class_finds_the_recipes_imports():
    def analyses(arrays):
        class Weights:
            gain = np.float32(2)

        return {"x": arrays["phi"][:, 0] * Weights.gain}

    assert analysis_of(recipes.pack(FunctionType(analyses.__code__, {"__name__": "__main__", "np": np})))


@pytest.mark.parametrize("head", ["from lab import f", "def f(x):\n    import lab\n    return lab.f(x)"])
@pytest.mark.parametrize("notes", [["INSTALLER"], ["INSTALLER", "direct_url.json"], []])
def test_an_installed_helper_counts_by_its_text_unless_an_index_has_a_new_version(
    tmp_path, monkeypatch, head, notes
):
    def installed(gain, version):
        (info := tmp_path / f"{gain} {version}" / "site-packages" / f"lab-{version}.dist-info").mkdir(
            parents=True
        )
        (info / "METADATA").write_text(f"Name: lab\nVersion: {version}\n")
        (info / "RECORD").write_text("lab.py,,\n")
        for note in notes:
            (info / note).write_text("{}")
        (info.parent / "lab.py").write_text(f"def f(x): return {gain} * x.sum()")
        packages._distributions.cache_clear()
        with monkeypatch.context() as patches, mock.patch.dict(sys.modules):
            patches.syspath_prepend(info.parent)
            return submitted(info.parent.parent / "recipe", head)

    old = installed(1, "1.0")
    assert "the installed package 'lab' has changed" in restart(old, installed(2, "1.0")).note
    assert bool(restart(old, installed(2, "1.1")).origin) == (notes == ["INSTALLER"])
    assert restart(old, installed(1, "1.1")).origin


@pytest.mark.parametrize(
    ("file", "installer", "counts"),
    [
        ("group/flux.py", "pip", True),
        ("group/flux.so", "pip", True),
        ("group/libflux.so.1.2", "pip", True),
        ("group/tables/rates.dat", "pip", True),
        ("group/__pycache__/flux.cpython-311.pyc", "pip", False),
        ("group/flux.py", "conda", False),
        ("skimage/flux.so", "pip", False),
    ],
)
def test_what_counts_of_a_large_package_that_was_built_from_source(tmp_path, file, installer, counts):
    package = file.partition("/")[0]
    (info := tmp_path / f"{package}-1.dist-info").mkdir()
    (info / "METADATA").write_text(f"Name: {package}\nVersion: 1\n")
    (info / "INSTALLER").write_text(installer)
    (info / "direct_url.json").write_text("{}")
    (tmp_path / package).mkdir()
    for name in "__init__", *range(ownership.MOST_FILES):
        (tmp_path / package / f"{name}.py").touch()

    def described(file_hash):
        (info / "RECORD").write_text(f"{package}/__init__.py,,\n{file},sha256={file_hash},1\n")
        with (
            mock.patch.object(sys, "path", [str(tmp_path), *sys.path]),
            mock.patch.object(packages, "_source_records", packages._source_records.__wrapped__),
        ):
            return packages.describe([f"{package}.flux"])

    assert (described("before") != described("after")) == counts


@pytest.mark.parametrize("other_block", [0, 1])
def test_a_state_with_a_value_for_each_block_does_not_serve_other_blocks(other_block):
    """An analysis of the second block makes the recipe raise on a single one."""

    def after(f, cut, earlier=None):
        spans = (0, cut), (cut, 8 - cut)
        blocks = [{"phi": tailrace.Block((8,), (start,), (n,), "float64")} for start, n in spans]
        run = Run(Leg("run"), assemble(blocks), ["", ""], [None, None], 0.2)
        states = history_of(earlier.states.signature).snapshots if earlier else []
        order = replace(campaign_messages.Compile(1, "job", run.id, None, "", 1 << 30, 1), earlier=states)
        recipe = recipes.pack(
            lambda arrays: {
                "x": tailrace.time_average(f(arrays["phi"])),
                "y": sums(arrays["phi"])[:, other_block],
            }
        )
        return recipes.compile_recipe(recipe, run, order).job.analyses[0]

    def sums(x):
        return x.map_blocks(lambda block: block.sum(keepdims=True), chunks=(1,), dtype=float)

    def second_sum(x):
        return sums(x)[:, 1]

    def two_points(x):
        return x[:, ::7]

    old = after(sums, 4)
    assert restart(old, after(sums, 4, old)).origin
    assert "each of the simulation's blocks" in restart(old, after(sums, 7, old)).note
    old = after(second_sum, 4)
    assert "each of the simulation's blocks" in restart(old, after(second_sum, 7, old)).note
    old = after(two_points, 4)
    assert restart(old, after(two_points, 7, old)).origin


def compiled_on(cuts, analysis, earlier=None):
    """The analysis of eight cells that are cut at these places, after a run of the `earlier` one."""
    spans = pairwise([0, *cuts, 8])
    blocks = [{"phi": tailrace.Block((8,), (start,), (stop - start,), "float64")} for start, stop in spans]
    return compiled_for(blocks, analysis, earlier)


def compiled_for(blocks, analysis, earlier):
    run = Run(Leg("run"), assemble(blocks), [""] * len(blocks), [None] * len(blocks), 0.2)
    states = history_of(earlier.states.signature).snapshots if earlier else []
    order = replace(campaign_messages.Compile(1, "job", run.id, None, "", 1 << 30, 1), earlier=states)
    recipe = recipes.pack(lambda arrays: {"x": analysis(arrays["phi"])})
    return recipes.compile_recipe(recipe, run, order).job.analyses[0]


def peaks_of_blocks(x):
    return x.map_blocks(lambda block: block.max(keepdims=True), chunks=(1,), dtype=float)


@pytest.mark.parametrize("reduction", ["max", "sum", "mean"])
@pytest.mark.parametrize(("before", "now"), [([4], [7]), ([4], [2, 4, 6]), ([4], []), ([], [4])])
def test_a_state_behind_values_for_each_block_needs_a_version_on_other_blocks(reduction, before, now):
    def analysis(x, version=None):
        return tailrace.time_average(getattr(peaks_of_blocks(x), reduction)(axis=1), version=version)

    old = compiled_on(before, analysis)
    assert restart(old, compiled_on(before, analysis, old)).origin
    assert "each of the simulation's blocks" in restart(old, compiled_on(now, analysis, old)).remark
    old = compiled_on(before, versioned := partial(analysis, version=1))
    assert restart(old, compiled_on(now, versioned, old)).origin


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8011")
def test_nor_does_a_state_go_on_whose_values_for_each_block_stay_inside_one_function():
    def analysis(x):
        return tailrace.time_average(x.map(lambda step: peaks_of_blocks(step).sum()))

    old = compiled_on([4], analysis)
    assert restart(old, compiled_on([2, 4, 6], analysis, old)).origin is None


def test_nor_does_one_that_an_earlier_release_has_not_judged_go_on_on_a_single_block():
    def analysis(x):
        return tailrace.time_average(peaks_of_blocks(x).sum(axis=1))

    old = unjudged(compiled_on([4], analysis))
    past = restart(old, compiled_on([], analysis, old))
    assert past.origin is None and "each of the simulation's blocks" in past.remark


def unjudged(old):
    """The analysis with its state as 0.8.0 has saved it."""
    return replace(
        old, states=replace(old.states, signature=replace(old.states.signature, is_by_block=False))
    )


def peaks_along_rows(step):
    return step.map_blocks(partial(np.max, axis=1, keepdims=True), chunks=(step.chunks[0], 1), dtype=float)


def spectra_of_rows(step):
    return abs(da.fft.fft(step, axis=1))


def peaks_of_tiles(step):
    return step.map_blocks(partial(np.max, keepdims=True), chunks=(1, 1), dtype=float)


@pytest.mark.parametrize(
    ("before", "now", "analysis", "goes_on"),
    [
        ((1, 2), (1, 1), lambda x: x.map(peaks_of_tiles).sum(axis=(1, 2)), False),
        ((2, 1), (1, 1), lambda x: x.map(spectra_of_rows).map(peaks_of_tiles).sum(axis=(1, 2)), False),
        ((2, 1), (1, 1), lambda x: x.map(spectra_of_rows).sum(axis=1), True),
        ((1, 2), (1, 1), lambda x: x.map(lambda step: step.sum(axis=1)), True),
        ((2, 1), (1, 1), lambda x: x.map(peaks_along_rows), True),
        ((2, 1), (4, 1), lambda x: x.map(peaks_along_rows), True),
        ((2, 1), (4, 1), lambda x: x.map(peaks_along_rows).sum(axis=2), True),
        pytest.param(
            *((1, 2), (1, 1), lambda x: x.map(peaks_along_rows).sum(axis=2), False),
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 9401"),
        ),
    ],
)
def test_an_unjudged_state_starts_afresh_only_if_any_division_gives_values_for_each_block(
    before, now, analysis, goes_on
):
    def on(grid, earlier=None):
        rows, columns = (8 // parts for parts in grid)
        corners = [(row, column) for row in range(0, 8, rows) for column in range(0, 8, columns)]
        blocks = [{"phi": tailrace.Block((8, 8), corner, (rows, columns), "float64")} for corner in corners]
        return compiled_for(blocks, lambda x: tailrace.time_average(analysis(x)), earlier)

    old = unjudged(on(before))
    assert bool(restart(old, on(now, old)).origin) == goes_on


def test_a_state_of_particles_serves_any_number_of_ranks():
    recipe = recipes.pack(lambda arrays: {"x": tailrace.time_average(arrays["e"]["w"].sum())})

    def on(ranks, earlier):
        run = Run(Leg("run"), simulation(ranks=ranks).layouts, [""] * ranks, [None] * ranks, 0.2)
        order = replace(campaign_messages.Compile(1, "job", run.id, None, "", 1 << 30, 1), earlier=earlier)
        return recipes.compile_recipe(recipe, run, order).job.analyses[0]

    old = on(2, [])
    assert restart(old, on(3, history_of(old.states.signature).snapshots)).origin


def summed(x, **options):
    return tailrace.scan(lambda a, b: (a + b,) * 2, 0.0, x, **options)


def test_a_state_of_format_1_need_not_list_the_arrays_behind_a_captured_field():
    new = compiled(lambda x: tailrace.capture(x - tailrace.time_average(x), when=x[:, 0, 0] > 9)).analyses[0]

    def saved_with(grid):
        return history_of(Signature("", grid, new.states.signature.shapes))

    assert restore_sources.restore_source_of(2, new, saved_with(""), None, 5).origin
    assert "float32[3]" in restore_sources.restore_source_of(2, new, saved_with("float32[3]"), None, 5).note
    adopted = adoption.as_made_by(saved_with("").snapshots[0], "x", new.states.signature)
    assert not changes.why_unfit(adopted.signature, new.states.signature)


def test_numba_knows_np_empty_in_each_run_of_a_recipe_and_after_it():
    numba = pytest.importorskip("numba")
    for surroundings in work_arrays.zeroed, work_arrays.zeroed, nullcontext:
        with surroundings():
            assert numba.njit(lambda: len(np.empty_like(np.empty(3))))() == 3


@pytest.mark.parametrize(
    "call",
    [
        "import_module('.model', 'physics')",
        "import_module('.model', package=physics.__name__)",
        "import_module('.' + NAME, 'physics')",
        "import_module(f'physics.{NAME}')",
        "__import__('physics', fromlist=['model']).model",
    ],
)
def test_a_submodule_that_a_function_looks_up_is_copied_whole(tmp_path, monkeypatch, call):
    (tmp_path / "physics").mkdir()
    (tmp_path / "physics/__init__.py").touch()
    (tmp_path / "physics/model.py").write_text("MASS = 1")
    monkeypatch.syspath_prepend(tmp_path)
    variables = {"NAME": "model", "import_module": import_module}
    with mock.patch.dict(sys.modules):
        exec(f"import physics.model\nphysics.model.MASS = 2\ndef f(): return {call}.MASS", variables)
        pickled = pickle.dumps(Copy([variables["f"]], "f"))
    with mock.patch.dict(sys.modules), (opened := pickle.loads(pickled)).entered():
        assert opened.value(0)() == 2


def test_a_function_with_a_signature_for_numba_can_be_opened_twice():
    numba = pytest.importorskip("numba")
    pickled = pickle.dumps(Copy([numba.njit("f8(f8)")(lambda x: 2 * x)], "f"))
    for _ in range(2):
        with (opened := pickle.loads(pickled)).entered():
            assert opened.value(0)(3) == 6


def test_a_list_is_no_tuple_in_a_function_but_is_one_as_an_axis(tmp_path):
    head = "PROBE = %s\ndef f(x): return np.outer(x, x)[PROBE].sum()"
    rows, cell = (submitted(tmp_path / repr(probe), head % (probe,)) for probe in ([1, 2], (1, 2)))
    assert "its definition has changed" in restart(rows, cell).note
    listed, paired = (
        compiled(lambda x, axes=axes: tailrace.time_average(x.sum(axis=axes))).analyses[0]
        for axes in ([1, 2], (1, 2))
    )
    assert restart(listed, paired).origin


def test_a_state_of_format_1_covers_no_step_that_its_analysis_leaves_out():
    late = compiled(lambda x: tailrace.time_average(x[3:])).analyses[0]
    history = history_of(replace(late.states.signature, scans="", labels="", whole=""))
    assert restore_sources.restore_source_of(2, late, history, None, 5).origin.since == 3


@dataclasses.dataclass
class Settings:
    gain: float = 2.0


def with_an_import(x):
    import math

    return math.pi * x


def test_digests_are_the_same_under_every_version_of_python_and_numpy():
    found = [digests.Digests({}).of(value)[:8] for value in (np.abs, Settings(), with_an_import)]
    assert found == ["4a2088c1", "9ff2c31b", "7873d060"]
    assert earlier_releases.DigestsWithoutDetails({}).of(Settings())[:8] == "d667cf4c"


def test_a_tree_counts_by_its_points():
    spatial = pytest.importorskip("scipy.spatial")
    trees = [spatial.KDTree(np.linspace(0, end, 200)[:, None]) for end in (1, 1, 2)]
    first, same, other = (digests.Digests({}).of(tree) for tree in trees)
    assert first == same != other


@pytest.mark.parametrize(
    ("one", "other"),
    [
        ("def f(old, new): return (old + 1,) * 2", "def f(old, new): return (old + 1.0,) * 2"),
        ("def f(old, new): return (old - new,) * 2", "def f(new, old): return (old - new,) * 2"),
        ("def f(a, b): return ((lambda: a + b)(),) * 2", "def f(a, b): return ((lambda: a - b)(),) * 2"),
        ("def f(a, b): return (a + G * b,) * 2\nG = 1", "def f(a, b): return (a + G * b,) * 2\nG = 2"),
    ],
)
def test_a_function_without_source_counts_by_its_bytecode(one, other):
    assert restart(typed_in(one, 1), typed_in(f"\n\n{one}", 2)).origin
    assert not restart(typed_in(one, 1), typed_in(other, 2)).origin


def two_scans(gains, factor, arrays):
    totals = {
        gain: tailrace.scan(lambda s, x: (s + factor * x,) * 2, 0.0, gain * arrays["phi"][:, 0], version=1)
        for gain in gains
    }
    return {"x": totals[max(gains)] - totals[min(gains)]}


@pytest.mark.parametrize(
    ("gains", "factor", "goes_on"),
    [((2, 1), 1, False), ((2, 1), 3, False), ((1, 2), 3, True), ((1, 5), 1, True)],
)
def test_scans_of_one_version_never_exchange_their_states(gains, factor, goes_on):
    old, new = (
        analysis_of(recipes.pack(partial(two_scans, *arguments)))
        for arguments in [((1, 2), 1), (gains, factor)]
    )
    past = restart(old, new)
    assert (past.origin is not None, "changed places" in past.note) == (goes_on, not goes_on)


@pytest.mark.parametrize(("gains", "goes_on"), [((2, 1), False), ((1, 5), True)])
def test_scans_that_a_version_hides_never_exchange_their_states(gains, goes_on):
    def recipe(gains, arrays):
        means = {gain: tailrace.time_average(gain * arrays["phi"]) for gain in gains}
        return {"x": summed(means[max(gains)] - means[min(gains)], version=1)}

    old, new = (analysis_of(recipes.pack(partial(recipe, argument))) for argument in [(1, 2), gains])
    past = restart(old, new)
    assert (past.origin is not None, "changed places" in past.note) == (goes_on, not goes_on)


def test_two_scans_that_are_alike_never_take_up_each_others_parts():
    def twins(rows, split=(2, 1)):
        def analysis(x):
            means = {row: tailrace.time_average(x)[:, row] for row in rows}
            return means[30] + 10 * means[1]

        return compiled(analysis, split).analyses[0]

    assert restart(twins((1, 30)), twins((1, 30), (3, 1))).origin
    assert "only a part" in restart(twins((1, 30)), twins((30, 1))).note


@pytest.mark.parametrize(("gains", "goes_on"), [((20, 10), False), ((10, 20), True)])
def test_scans_of_one_version_never_exchange_their_states_if_all_else_changes_too(gains, goes_on):
    old, new = (
        analysis_of(recipes.pack(partial(two_scans, *arguments))) for arguments in [((1, 2), 1), (gains, 3)]
    )
    assert bool(restart(old, new).origin) == goes_on


@pytest.mark.parametrize(("gains", "factor"), [((1, 2), 1), ((1, 2), 3), ((1, 5), 3)])
def test_scans_of_one_version_that_can_be_told_apart_may_be_used_in_another_order(gains, factor):
    def recipe(gains, factor, is_turned, arrays):
        a, b = (
            tailrace.scan(lambda s, x: (s + factor * x,) * 2, 0.0, gain * arrays["phi"][:, 0], version=1)
            for gain in gains
        )
        return {"x": -b + a if is_turned else a - b}

    old, new = (
        analysis_of(recipes.pack(partial(recipe, *arguments)))
        for arguments in [((1, 2), 1, False), (gains, factor, True)]
    )
    assert restart(old, new).origin


def test_scans_of_one_version_that_0_5_0_saved_say_that_they_go_by_their_order():
    new = analysis_of(recipes.pack(partial(two_scans, (1, 2), 1)))
    history = history_of(replace(new.states.signature, order=(), uses=(), wiring="", marks=()))
    past = restore_sources.restore_source_of(2, new, history, None, 5)
    assert past.origin and "did not record the order of its scans" in past.remark


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1646")
def test_scans_of_one_version_that_0_5_0_saved_never_exchange_their_states():
    old, new = (analysis_of(recipes.pack(partial(two_scans, gains, 1))) for gains in [(1, 2), (2, 1)])
    history = history_of(replace(old.states.signature, order=(), uses=(), wiring="", marks=()))
    assert restore_sources.restore_source_of(2, new, history, None, 5).origin is None


def test_a_changed_file_does_not_bring_back_an_older_releases_state_of_the_same_line():
    analysis, gain = compiled(tailrace.time_average).analyses[0], reads.Subject("file", "gain.txt")
    signature = analysis.states.signature
    history = History(
        [Segment(Leg("a"), 0, 5), Segment(Leg("b"), 5, 10, Leg("a")), Segment(Leg("c"), 10, 10, Leg("b"))],
        [
            Snapshot("x", replace(signature, marks=()), 1, Leg("a"), 1, 1, 4, 5, True, since=0),
            Snapshot(
                "x",
                replace(signature, reads=reads.pack({gain: "1"})),
                1,
                Leg("b"),
                2,
                2,
                9,
                10,
                True,
                since=0,
            ),
        ],
    )
    states = replace(analysis.states, signature=replace(signature, changed_reads=reads.pack({gain: "2"})))
    past = restore_sources.restore_source_of(3, replace(analysis, states=states), history, None, 10)
    assert past.note.startswith("starts afresh, since it reads the file 'gain.txt', which has changed.")


def test_an_analysis_whose_first_step_has_yet_to_come_does_not_say_that_it_lacks_a_state():
    history = History([Segment(Leg("a"), 0, 5), Segment(Leg("b"), 5, 5, Leg("a"))], [])
    for first, is_whole in (4, False), (5, True):
        late = compiled(lambda x, first=first: tailrace.time_average(x[first:])).analyses[0]
        assert restore_sources.restore_source_of(2, late, history, None, 5).is_whole == is_whole


@pytest.mark.parametrize(("use", "counts"), [("gain(own)", True), ("own.LIMIT", False)])
def test_all_of_a_module_counts_that_a_function_imports_and_hands_on(tmp_path, monkeypatch, use, counts):
    (tmp_path / "lab_settings.py").write_text("GAIN = LIMIT = 1")
    monkeypatch.syspath_prepend(tmp_path)
    variables = {"gain": lambda module: module.GAIN}
    exec(f"def f():\n    import lab_settings as own\n    return {use}", variables)
    with mock.patch.dict(sys.modules):
        before = digests.Digests({}).of(variables["f"])
        sys.modules["lab_settings"].GAIN = 2
        assert (digests.Digests({}).of(variables["f"]) != before) == counts


def test_a_librarys_lambdas_are_told_apart_and_its_new_release_changes_nothing(tmp_path):
    def digests_with(release, head):
        (file := tmp_path / release / "site-packages/filters.py").parent.mkdir(parents=True)
        file.write_text(f"{head}\nFILTERS = [lambda x: x + 1, lambda x: x - 1]")
        library = runpy.run_path(str(file))
        grid = dataclasses.make_dataclass("Grid", [("shape", library["Shape"])])
        return [*map(digests.Digests({}).of, [*library["FILTERS"], grid])]

    old = digests_with("old", "Shape = tuple[int, ...]")
    assert old == digests_with("new", "# A comment.\nShape = tuple[object, ...]") and len(set(old)) == 3
