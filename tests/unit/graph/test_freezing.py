"""An analyst's function keeps the values that its variables had when the call was written."""

from dataclasses import dataclass
from functools import partial

import dask
import numpy as np
import pytest

from tailrace import evaluate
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
    ],
)
def test_a_container_keeps_its_contents(call):
    box, analyses = [0], []
    for box[0] in LEVELS:
        analyses.append(call(SIM["x"], box))
    assert_each_has_its_level(analyses)
