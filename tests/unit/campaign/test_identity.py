"""What counts as the same analysis when a campaign restarts."""

import inspect
import linecache
import os
import runpy
import sys
from unittest import mock

import cloudpickle
import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.campaign import recipes, sources
from tailrace.protocol.arrays.declaration import assemble
from tailrace.protocol.state.snapshots import PADDED, History, Segment, Snapshot
from tailrace.protocol.wire import campaign_messages
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.jobs import restore_sources
from tests.unit.campaign.test_campaign_states import compiled

RECIPE = """import dataclasses, functools, typing
import dask.array as da, numpy as np, tailrace
{}
def analyses(arrays):
    return {{"x": tailrace.time_average(arrays["phi"].apply(f, shape=(), dtype=float))}}
"""


def analysis_of(packed, cluster=1, **labels):
    blocks = [{"phi": tailrace.Block((4,), (0,), (4,), "float64", **labels)}]
    run = Run("run", assemble(blocks), [""], [None], 0.2)
    order = campaign_messages.Compile(cluster, "job", run.id, None, "", 1 << 30, cluster)
    return recipes.compile_recipe(packed, run, order).analyses[0]


def history_of(signature):
    return History(
        [Segment("a", 0, 5), Segment("b", 5, 5, "a")],
        [Snapshot("x", signature, 1, "a", 1, 1, 4, 5, True, since=0)],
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


@pytest.mark.parametrize("edit", EDITS)
def test_an_edit_starts_a_state_afresh_and_the_same_text_goes_on_elsewhere(tmp_path, edit):
    def version(name, gain, cluster):
        return submitted(tmp_path / name, *(text.replace("#", gain) for text in EDITS[edit]), cluster)

    old = version("old", "1", cluster=1)
    assert restart(old, version("same", "1", cluster=2)).origin
    assert restart(old, version("new", "2", cluster=1)).note.endswith("its definition has changed")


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


@pytest.mark.parametrize("is_class", [False, True])
def test_what_a_call_does_not_copy_counts_as_it_is_in_the_end(is_class):
    def with_gain(value):
        def analysis(x):
            class Settings:
                gain = 0

            f = (lambda x: Settings.gain * x.sum()) if is_class else (lambda x: gain * x.sum())
            average = tailrace.time_average(x.apply(f, shape=(), dtype=float))
            Settings.gain = gain = value
            return average

        return compiled(analysis).analyses[0]

    assert restart(with_gain(1), with_gain(1)).origin
    assert not restart(with_gain(1), with_gain(2)).origin


def test_an_environment_variable_that_a_function_names_counts(monkeypatch):
    def with_gain(gain, other):
        monkeypatch.setenv("GAIN", gain)
        monkeypatch.setenv("OTHER", other)
        return compiled(
            lambda x: tailrace.time_average(x.map(lambda x: x * int(os.environ["GAIN"])))
        ).analyses[0]

    assert restart(with_gain("1", "a"), with_gain("1", "b")).origin
    assert not restart(with_gain("1", "a"), with_gain("2", "a")).origin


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


def test_a_function_without_source_needs_a_version_on_another_cluster():
    add, subtract = (f"def f(old, new): return (old {sign} new,) * 2" for sign in "+-")
    assert restart(typed_in(add, 1), typed_in(add, 1)).origin
    assert not restart(typed_in(add, 1), typed_in(subtract, 1)).origin
    assert "'f' has no source text" in restart(typed_in(add, 1), typed_in(add, 2)).note
    assert restart(typed_in(add, 1, "v"), typed_in(subtract, 2, "v")).origin
    assert not restart(typed_in(add, 1, "v"), typed_in(add, 1, "w")).origin


def test_a_file_that_was_edited_after_it_ran_is_no_source_and_a_notebooks_cell_is(tmp_path, monkeypatch):
    (path := tmp_path / "mine.py").write_text("def f(x): return 1 * x")
    code = runpy.run_path(str(path))["f"].__code__
    assert sources.SourceFile(str(path)).digest_of(code)
    path.write_text("def f(x): return 10 * x")
    assert sources.SourceFile(str(path)).digest_of(code) is None
    lines = ["import math\n", "def f(x): return math.sin(x)\n"]
    monkeypatch.setitem(linecache.cache, "cell-1", (0, None, lines, "cell-1"))
    (alone,) = compile("\n" + lines[1], "cell-1", "exec").co_consts[:1]
    assert sources.SourceFile("cell-1").digest_of(alone)


def test_a_package_is_a_library_wherever_it_is_installed(tmp_path):
    (info := tmp_path / "solver-1.0.dist-info").mkdir()
    (info / "RECORD").write_text("solver/__init__.py,,\n")
    assert sources.is_library(str(tmp_path / "solver" / "__init__.py"))
    assert not sources.is_library(str(tmp_path / "wave.py"))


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

    old, in_columns = sliced(2, (2, 1)), sliced(2, (1, 2))
    assert restart(old, sliced(2, (2, 1), np.negative)).origin
    assert not restart(old, sliced(36, (2, 1))).origin
    padded = restart(old, in_columns)
    assert padded.origin and padded.signature.coverage == PADDED and not in_columns.states.coverage
    later = history_of(padded.signature)
    assert restore_sources.restore_source_of(3, old, later, None, 5).origin
    assert not restore_sources.restore_source_of(3, sliced(36, (1, 2)), later, None, 5).origin


def test_a_state_of_format_1_belongs_to_the_definition_that_first_took_it_up():
    sine, cosine = (
        compiled(lambda x, f=f: tailrace.time_average(f(x))).analyses[0] for f in (np.sin, np.cos)
    )
    history = history_of(replace(sine.states.signature, scans="", labels="", whole=""))
    first = restore_sources.restore_source_of(2, sine, history, None, 5)
    assert first.origin and "format 1" in first.remark
    history.snapshots.append(Snapshot("x", first.signature, first.line, "b", 2, 2, 9, 10, True))
    assert restore_sources.restore_source_of(3, sine, history, None, 5).origin
    assert not restore_sources.restore_source_of(3, cosine, history, None, 5).origin


def test_lags_go_with_a_checkpoint_if_they_feed_a_scan_or_are_small():
    def analysis(f, shape=(36, 20)):
        return compiled(f, shape=shape).analyses[0]

    def work(x, version=None):
        return tailrace.time_average(x - x.lag(1), version=version)

    assert restart(analysis(work), analysis(lambda x: tailrace.alert(work(x), above=1))).with_history
    edited = restart(analysis(lambda x: work(x.max(axis=1), 1)), analysis(lambda x: work(x.min(axis=1), 1)))
    assert edited.origin and edited.with_history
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
