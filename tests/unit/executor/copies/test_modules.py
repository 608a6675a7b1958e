"""A worker's copy of a helper answers as the helper did on the line of the call.

`cluster/own_code` does the same on real executors.
"""

import io
import logging
import pickle
import sys

import cloudpickle
import numpy as np
import pytest

from tailrace import evaluate
from tailrace.campaign.recipe_modules import OpenRecipe, pack_recipe
from tests.unit.executor.copies.cases import HEAD, IDIOMS, SETTINGS, TRIALS
from tests.unit.executor.copies.travel import on_a_worker, script, sent

CASES = {f"tried {name}": (text, "") for name, text in TRIALS.items()} | SETTINGS | IDIOMS


@pytest.mark.parametrize("is_tried", [False, True])
@pytest.mark.parametrize("name", CASES)
def test_a_worker_gives_the_answer_of_the_analysts_process(module, name, is_tried):
    text, change = CASES[name]
    own = module(HEAD + text)
    exec(change, vars(own))
    if is_tried:
        own.f(7)
    pickled, expected = sent(own.f), own.f(3)
    assert on_a_worker(pickled)(3) == expected


@pytest.mark.parametrize("name", IDIOMS)
def test_so_does_the_copy_that_a_call_takes_of_a_recipes_copy(module, name):
    text, change = IDIOMS[name]
    own = module(HEAD + text)
    exec(change, vars(own))
    packed, expected = pack_recipe(lambda send: send(own.f)), own.f(3)
    assert on_a_worker(OpenRecipe(packed).run(sent))(3) == expected


@pytest.mark.parametrize(
    "body",
    [
        "return own.above(x)",
        "return x > own.LEVEL",
        "return x > getattr(own, 'LEV' + 'EL', 0)",
        "return x > vars(own)['LEVEL']",
        "import own as late; return late.above(x)",
        "from own import LEVEL; return x > LEVEL",
        "import own; return [own.above(each) for each in [x]][0]",
        "import importlib; return importlib.import_module('own').above(x)",
    ],
)
def test_each_call_has_the_setting_that_it_was_written_with(module, body):
    own = module("import ctypes\nUNUSED = ctypes.CDLL(None)\nLEVEL = 1\ndef above(x): return x > LEVEL")
    f = script(f"def f(x): {body}", own=own)["f"]
    before = sent(f)
    own.LEVEL = 5
    after = sent(f)
    own.LEVEL = None
    assert [on_a_worker(pickled)(3) for pickled in (before, after)] == [True, False]


@pytest.mark.parametrize(
    "body",
    [
        "from . import config; return config.G",
        "from .config import G; return G",
        "import pack.config; return pack.config.G",
        "import pack.config as c; return c.G",
    ],
)
def test_an_import_inside_a_package_gives_the_copy(module, body):
    config, tools = module("G = 5", "pack.config"), module(f"def f(): {body}", "pack.tools")
    config.G = 2
    pickled = sent(tools.f)
    config.G = 3
    assert on_a_worker(pickled)() == 2
    assert sys.modules["pack.config"] is config


@pytest.mark.parametrize("asked", ["util.find_spec('own') and 7", "import_module('own').GAIN"])
def test_a_module_that_is_only_asked_for_by_a_call_travels_too(module, tmp_path, asked):
    module("GAIN = 7")
    del sys.modules["own"]
    pickled = sent(script(f"import importlib.util\ndef f(): return importlib.{asked}")["f"])
    sys.modules.pop("own", None)
    sys.path.remove(str(tmp_path / "helpers"))
    assert on_a_worker(pickled)() == 7


def test_a_module_whose_name_is_worked_out_is_found_beside_the_function(module, tmp_path):
    module("GAIN = 7")
    text, folder = (
        "import importlib\ndef f(): return importlib.import_module(NAME).GAIN",
        tmp_path / "helpers",
    )
    pickled = sent(script(text, NAME="own", __file__=str(folder / "recipe.py"))["f"])
    del sys.modules["own"]
    sys.path.remove(str(folder))
    assert pickle.loads(pickled)() == 7


@pytest.mark.parametrize(
    "name",
    [
        "'own'",
        "NAME",
        pytest.param("name", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 11401")),
    ],
)
def test_a_function_takes_no_fallback_for_a_module_that_the_analyst_has(module, tmp_path, name):
    module("GAIN = 7")
    body = f" try: return importlib.import_module({name}).GAIN\n except ImportError: return 1"
    text = f"import importlib\ndef f(name):\n{body}"
    pickled = sent(script(text, NAME="own", __file__=str(tmp_path / "recipe.py"))["f"])
    del sys.modules["own"]
    sys.path.remove(str(tmp_path / "helpers"))
    assert on_a_worker(pickled)("own") == 7


def test_a_package_finds_its_data_files(module, tmp_path):
    (folder := tmp_path / "helpers/pack").mkdir(parents=True)
    (folder / "__init__.py").touch()
    (folder / "gain").write_text("2")
    text = "from importlib.resources import files\ndef f(): return (files('pack') / 'gain').read_text()"
    pickled = sent(module(text, "pack.tools").f)
    del sys.modules["pack"], sys.modules["pack.tools"], sys.path[0]
    assert pickle.loads(pickled)() == "2"


def test_a_variable_that_the_call_does_not_name_is_not_sent(module):
    own = module("real = bytes(1 << 20)\ndef f(x): return x.real")
    assert len(sent(lambda x: hasattr(x, "real") and own.f(x.real))) < 10_000


def test_a_helper_is_imported_no_second_time(module, tmp_path):
    own = module(f"with open({str(tmp_path / 'log')!r}, 'a') as log: log.write('x')\ndef f(): return 2")
    assert on_a_worker(sent(own.f))() == 2
    assert (tmp_path / "log").read_text() == "x"


def test_an_installed_package_travels_by_name_unless_it_is_registered(module):
    own = module("G = 5\ndef f(): return G", folder="site-packages")
    own.G = 2
    by_name = sent(own.f)
    cloudpickle.register_pickle_by_value(own)
    by_value = sent(own.f)
    cloudpickle.unregister_pickle_by_value(own)
    assert on_a_worker(by_value)() == 2
    with pytest.raises(RuntimeError, match=r"own.G was 2 .* is 5 .*register_pickle_by_value\(own\)"):
        on_a_worker(by_name)


@pytest.mark.parametrize("use", ["own.G", "own.f()", "own.Gas().g"])
def test_a_changed_constant_of_an_installed_package_is_found_behind_other_code(module, use):
    text = "G = 5\ndef f(): return Gas().g\nclass Gas:\n    @property\n    def g(self): return G"
    own = module(text, folder="site-packages")
    f = script(f"def f(): return {use}", own=own)["f"]
    assert on_a_worker(sent(f))() == 5
    own.G = 2
    with pytest.raises(RuntimeError, match=r"own\.G was 2"):
        on_a_worker(sent(f))


def test_an_installed_packages_memo_and_paths_may_differ(module):
    text = "M, HOME = None, '/a'\ndef f():\n    global M\n    M = M or len(HOME)\n    return M"
    own = module(text, folder="site-packages")
    own.HOME = "/b"
    assert own.f() == on_a_worker(sent(own.f))()


@pytest.mark.parametrize(
    "text",
    [
        "from scipy import stats\nNOISE = stats.norm()\ndef f(): return NOISE.rvs()",
        "from numpy.random import normal\ndef f(): return normal()",
        "from random import gauss\ndef f(): return gauss(0, 1)",
    ],
)
def test_a_librarys_global_generator_is_each_workers_own(module, text):
    pickled = sent(module(text).f)
    assert on_a_worker(pickled)() != on_a_worker(pickled)()


def test_the_environment_is_each_workers_own(module, monkeypatch):
    pickled = sent(module("from os import environ\ndef f(): return environ.get('OWN_WORD')").f)
    monkeypatch.setenv("OWN_WORD", "there")
    assert on_a_worker(pickled)() == "there"


def test_the_workers_need_no_package_that_is_only_behind_a_logger(module, monkeypatch):
    own = module("class Kernel: pass", folder="site-packages")
    stream, log = io.StringIO(), logging.getLogger("notebook")
    stream.kernel = own.Kernel()
    monkeypatch.setattr(log, "handlers", [logging.StreamHandler(stream)])
    pickled = sent(lambda: log.debug("step") or 2)
    monkeypatch.setattr(sys, "path", sys.path[1:])
    assert on_a_worker(pickled)() == 2


def test_evaluate_keeps_an_array_tied_that_changes_after_the_call(module):
    own = module(HEAD + SETTINGS["ghost_cell_and_closure"][0])
    expected = own.f(3)

    def analyses(arrays):
        written = arrays["u"].apply(lambda x: own.f(x[0]), shape=(), dtype=float)
        own.W[0] = 100
        return {"a": written}

    assert evaluate(analyses, {"u": np.full((1, 1), 3.0)})["a"][0].value == expected


def test_a_module_of_a_package_finds_that_packages_data(module, tmp_path):
    (folder := tmp_path / "helpers/own").mkdir(parents=True)
    (folder / "__init__.py").write_text("from .rates import other")
    (folder / "gain.txt").write_text("2")
    rates = module(
        "import pkgutil\nother = 1\ndef f(x): return x * int(pkgutil.get_data('own', 'gain.txt'))",
        "own.rates",
    )
    assert on_a_worker(sent(rates.f))(3) == 6
