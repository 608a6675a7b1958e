"""An analyst's function keeps the values that its variables had when the call was written."""

import pickle
from dataclasses import dataclass
from functools import partial

import dask
import numpy as np
import pytest

from tailrace import evaluate
from tailrace.executor import bytecode
from tests.unit.harness import Simulation

DATA = np.arange(64.0).reshape(1, 8, 8)
SIM = Simulation({"x": DATA}, (2,))
LEVELS = (10, 30, 50)
SCRIPT = """
def unfinished(x):
    return plt.imshow(x) if x is None else x > level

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


@pytest.mark.parametrize("call", CALLS)
def test_a_name_that_is_defined_only_after_the_call_is_refused(call):
    exec(SCRIPT, script := {"__name__": "__main__", "level": 10})
    analysis = CALLS[call](SIM["x"], script["unfinished"])
    script["plt"] = np
    with pytest.raises(TypeError, match=r"'unfinished' uses 'plt'.*define it before"):
        SIM.values(analysis)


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


CLASSES = """import dataclasses, enum
level, describe = 1, str

@dataclasses.dataclass
class Peak:
    height: int
    def is_hot(self): return self.height > level
    def text(self): return describe(self)

class Mode(enum.Enum):
    HIGH = 1
    def is_hot(self): return self.value > level

class Event:
    made = 0
    def __init__(self): Event.made += 1

class Regime:
    kinds = {}
    def __init_subclass__(cls): Regime.kinds[cls.__name__] = cls

class Quiet(Regime): pass
"""


@pytest.mark.parametrize("call", ["apply", "map"])
@pytest.mark.parametrize(
    ("made", "between", "test"),
    [
        ("Peak(2)", "level = 5", "x == Peak(2) and not x.is_hot()"),
        ("Peak(2)", "level = 5", "not x.is_hot()"),
        ("Peak(2)", "def describe(peak): return 'high'", "x == Peak(2) and x.text() == 'high'"),
        ("{Mode.HIGH: [Peak(2)]}", "level = 5", "x[Mode.HIGH] == [Peak(2)]"),
        ("Event()", "Event()", "isinstance(x, Event)"),
        ("Quiet()", "class Bursting(Regime): pass", "isinstance(x, Regime) and type(x) is Quiet"),
    ],
)
def test_a_class_stays_one_when_it_changes_between_two_calls(call, made, between, test):
    exec(CLASSES, script := {"__name__": "__main__"})
    objects = SIM["x"].map(dask.delayed(eval(f"lambda x: {made}", script)))
    exec(between, script)
    f = eval(f"lambda x: {test}", script)
    passed = objects.apply(f, shape=(), dtype=bool) if call == "apply" else objects.map(dask.delayed(f))
    script["level"] = -1
    assert list(SIM.values(passed)) == [True]


def test_a_loop_over_thresholds_gives_each_object_its_own():
    exec(CLASSES, script := {"__name__": "__main__"})
    make, test = (eval(f"lambda x: {text}", script) for text in ("Peak(20)", "x.is_hot()"))
    count = 0
    for script["level"] in LEVELS:
        count = count + SIM["x"].map(dask.delayed(make)).apply(test, shape=(), dtype=int)
    assert list(SIM.values(count)) == [1]


RAMPED = """RAMP = None
def ramped(x):
    global RAMP
    if RAMP is None:
        RAMP = np.arange(x.shape[-1])
    return x * RAMP
"""


@pytest.mark.parametrize(
    "call",
    [
        lambda x, f: x.map_blocks(f),
        lambda x, f: x.map_blocks(f, dtype=float),
        lambda x, f: x.map(lambda step: step.map_overlap(f, depth={0: 1}, boundary="periodic")),
        lambda x, f: x.map(lambda step: np.apply_along_axis(f, 1, step)),
    ],
)
def test_a_trial_with_made_up_data_leaves_nothing_in_a_memo(call):
    exec(RAMPED, script := {"__name__": "__main__", "np": np})
    np.testing.assert_array_equal(SIM.values(call(SIM["x"], script["ramped"])), DATA * np.arange(8))
    assert script["RAMP"] is None


@pytest.mark.parametrize(
    "call",
    [
        lambda x, f, memo: x.map_blocks(f, memo),
        lambda x, f, memo: x.map_blocks(f, memo=memo),
        lambda x, f, memo: x.map_blocks(f, memo=memo, dtype=float),
        lambda x, f, memo: x.map(lambda step: step.map_overlap(f, depth=0, memo=memo)),
        lambda x, f, memo: x.map(lambda step: np.apply_along_axis(f, 1, step, memo)),
    ],
)
def test_a_trial_with_made_up_data_leaves_nothing_in_an_argument(call):
    def scaled(x, memo):
        return x * memo.setdefault("length", x.shape[-1])

    np.testing.assert_array_equal(SIM.values(call(SIM["x"], scaled, memo := {})), DATA * 8)
    assert not memo
