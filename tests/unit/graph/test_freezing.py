"""An analyst's function keeps the values that its variables had when the call was written."""

import pickle
import sys
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from importlib import import_module

import cloudpickle
import dask
import numpy as np
import pytest

from tailrace import evaluate
from tailrace.executor import bytecode
from tailrace.graph.rules.freezing import frozen
from tests.unit.harness import Simulation

DATA = np.arange(64.0).reshape(1, 8, 8)
SIM = Simulation({"x": DATA}, (2,))
LEVELS = (10, 30, 50)
SCRIPT = """
def unfinished(x):
    return plt.imshow(x) if x is None else x > level

def recursive(x, again=True):
    return recursive(x, False) if again else later(x > level)

class Base:
    def above(self, x):
        return x > level

class Counter(Base):
    def __call__(self, x):
        return super().above(x)

class Settings:
    level = None

def by_attribute(x):
    return x > Settings.level
"""
CALLS = {
    "apply": lambda x, f: x.apply(f, shape=(8, 8), dtype=bool),
    "map_blocks": lambda x, f: x.map_blocks(f, dtype=bool),
    "elementwise": lambda x, f: x.map(f, elementwise=True),
}


def assert_each_has_its_level(analyses):
    for level, analysis in zip(LEVELS, analyses, strict=True):
        np.testing.assert_array_equal(SIM.values(analysis), level < DATA)


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize(
    "callable_", ["unfinished", "Counter()", "Counter().above", "lambda x: Counter()(x)", "by_attribute"]
)
def test_every_kind_of_callable_keeps_its_variables(call, callable_):
    script, analyses = {"__name__": "__main__"}, []
    exec(SCRIPT, script)
    for level in LEVELS:
        script["level"] = script["Settings"].level = level
        analyses.append(CALLS[call](SIM["x"], eval(callable_, script)))
    assert_each_has_its_level(analyses)
    assert (script["Counter"]()(DATA) == (LEVELS[-1] < DATA)).all()


def test_evaluate_leaves_a_class_able_to_see_its_variables_change():
    script = {"__name__": "__main__"}
    exec(SCRIPT, script)
    for script["level"] in LEVELS:
        results = evaluate(
            lambda arrays: {"x": CALLS["apply"](arrays["x"], script["Counter"]())}, {"x": DATA}
        )
        np.testing.assert_array_equal(results["x"][0].value, script["level"] < DATA[0])


def test_only_a_name_that_is_yet_to_be_defined_is_looked_up_later():
    script, analyses = {"__name__": "__main__"}, []
    exec(SCRIPT, script)
    for script["level"] in LEVELS:
        analyses.append(CALLS["apply"](SIM["x"], script["recursive"]))
    script["later"] = np.asarray
    assert_each_has_its_level(analyses)


def test_a_class_that_has_not_changed_stays_the_analysts_own():
    @dataclass
    class Peak:
        value: float

    assert SIM.values(SIM["x"].map(dask.delayed(lambda step: Peak(step.max())))) == [Peak(63)]


@pytest.mark.parametrize(
    "call",
    [
        lambda x, box: x.map_blocks(lambda block, box: block > box[0], box=box, dtype=bool),
        lambda x, box: x.map_blocks(lambda block, box: block > box[0][0], box=(box,), dtype=bool),
        lambda x, box: x.map_blocks(partial(np.less, box), dtype=bool),
        lambda x, box: x.map(partial(np.less, box), elementwise=True),
        lambda x, box: x.map(dask.delayed(lambda step: {"all": step}))["all"] > box,
    ],
)
def test_a_container_keeps_its_contents(call):
    box, analyses = [0], []
    for box[0] in LEVELS:
        analyses.append(call(SIM["x"], box))
    assert_each_has_its_level(analyses)


def test_a_constant_in_what_map_returns_keeps_its_contents():
    table = np.zeros(1)
    analysis = SIM["x"].map(lambda step: {"peak": step.max(), "table": table})
    table += 1
    assert SIM.values(analysis)[0]["table"] == 0


def test_a_result_that_holds_an_instance_leaves_its_class_as_it_is_now():
    script = {"__name__": "__main__", "level": 10}
    exec(SCRIPT, script)
    result = bytecode.dumps([script["Counter"](), script["Settings"]()])
    script["level"] = script["Settings"].level = 50
    counter, settings = pickle.loads(result)
    assert (counter(30), type(settings), settings.level) == (False, script["Settings"], 50)


@pytest.fixture
def own_module(tmp_path, monkeypatch):
    text = "LEVEL = 1\nCALLS = []\ndef above(x):\n    CALLS.append(1)\n    return x > LEVEL\n"
    (tmp_path / "own_settings.py").write_text(text)
    monkeypatch.syspath_prepend(tmp_path)
    yield import_module("own_settings")
    del sys.modules["own_settings"]


@pytest.mark.parametrize("callable_", ["own.above", "lambda x: x > own.LEVEL", "lambda x: own.above(x)"])
def test_a_setting_that_the_workers_would_not_have_is_refused(own_module, callable_):
    f = eval(callable_, {"__name__": "__main__", "own": own_module})
    assert f(3)
    unchanged = bytecode.dumps(frozen(f))
    own_module.LEVEL = 5
    changed = bytecode.dumps(frozen(f))
    cloudpickle.register_pickle_by_value(own_module)
    by_value = bytecode.dumps(frozen(f))
    cloudpickle.unregister_pickle_by_value(own_module)
    assert not pickle.loads(changed)(3)
    del sys.modules["own_settings"]  # As on a worker, it is imported afresh.
    assert pickle.loads(unchanged)(3) and not pickle.loads(by_value)(3)
    with pytest.raises(ValueError, match=r"own_settings\.LEVEL was 5 .* but is 1"):
        pickle.loads(changed)


@pytest.mark.parametrize("has_changed", [False, True])
def test_two_functions_that_saw_one_version_of_a_class_share_it(has_changed):
    script = {"__name__": "__main__", "level": 10}
    exec(f"{SCRIPT}\ndef make(): return Counter()\ndef test(x): return isinstance(x, Counter), x(30)", script)
    make, test = frozen(script["make"]), frozen(script["test"])
    frozen(script["Counter"]())
    script["level"] += 40 * has_changed
    make, test = (pickle.loads(bytecode.dumps(each)) for each in (make, test))
    assert test(make()) == (True, True)
    assert isinstance(make(), script["Counter"]) != has_changed


@pytest.mark.xfail(strict=True, reason="bug 1123")
def test_a_class_stays_one_when_a_variable_of_its_method_changes_between_two_calls():
    script = {"__name__": "__main__", "level": 10}
    exec(f"{SCRIPT}\ndef make(): return Counter()\ndef test(x): return isinstance(x, Counter)", script)
    make = frozen(script["make"])
    script["level"] = 50
    make, test = (pickle.loads(bytecode.dumps(each)) for each in (make, frozen(script["test"])))
    assert test(make())


@pytest.mark.parametrize(
    "text",
    [
        "TABLE = {0: None}\nTABLE[1] = lambda: 1\ndef f(): return len(TABLE)",
        "TABLE = {0: None}\ndef fill(table): table[1] = f\ndef f(): return len(TABLE)\nfill(TABLE)",
        "MEMO = {0: 1}\ndef f(): return MEMO.setdefault(1, 2)",
        "MEMO = {0: {}}\ndef f(): return MEMO[0].setdefault(1, 2)",
        "MEMO = {0: {}}\ndef f():\n    MEMO[0][1] = 2\n    return MEMO[0][1]",
        "MEMO = {0: {}}\ndef f(): return MEMO.get(0).setdefault(1, 2)",
    ],
)
def test_a_table_that_a_module_fills_itself_is_no_setting(text, tmp_path, monkeypatch):
    (tmp_path / "own_table.py").write_text(text)
    monkeypatch.syspath_prepend(tmp_path)
    f = import_module("own_table").f
    assert f() == 2
    sent = bytecode.dumps(frozen(f))
    del sys.modules["own_table"]
    assert pickle.loads(sent)() == 2
    del sys.modules["own_table"]


@pytest.mark.xfail(strict=True, reason="bug 813")
def test_a_computed_setting_reaches_the_workers_or_is_refused(tmp_path, monkeypatch):
    (tmp_path / "computed.py").write_text("LEVEL = abs(-1)\ndef above(x):\n    return x > LEVEL\n")
    monkeypatch.syspath_prepend(tmp_path)
    (module := import_module("computed")).LEVEL = 5
    sent = bytecode.dumps(frozen(module.above))
    del sys.modules["computed"]  # As on a worker, it is imported afresh.
    with suppress(ValueError):
        assert not pickle.loads(sent)(3)
