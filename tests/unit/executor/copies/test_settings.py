"""What an analyst has changed in an installed package reaches the workers, or else the job is refused."""

import decimal
import pickle
import subprocess
import sys

import matplotlib
import pytest
import scipy.constants
import xarray

from tailrace.campaign.recipe_modules import OpenRecipe, pack_recipe
from tests.unit.executor.copies.travel import on_a_worker, script, sent

PACKAGE = """
import functools
import numpy as np

class Gas:
    gamma = 2
    def __init__(self): self.mass = 3
    def set_mass(self, mass): self.mass = mass
    def energy(self): return self.gamma * self.mass

def linear(): return 1

G, OPTIONS, WEIGHTS, EXTRA, AIR = 5, {"gas": {"gamma": 2}}, [1, 2], {}, Gas()
TABLE, MODELS, UNIT = np.ones(5000), {"linear": linear}, "m/s"

def configure(**options): OPTIONS.update(options)

@functools.cache
def cached(x): return G * x

def f():
    sums = TABLE.sum() + sum(WEIGHTS) + sum(model() for model in MODELS.values()) + EXTRA.get("shift", 0)
    return sums + OPTIONS["gas"]["gamma"] + AIR.energy() + cached(1) + linear() + len(UNIT)
"""


@pytest.mark.parametrize(
    "change",
    [
        "own.G = 2",
        "own.UNIT = 'km/s'",
        "own.OPTIONS['gas']['gamma'] = 1.4",
        "own.configure(gas={'gamma': 1.4})",
        "own.EXTRA['shift'] = 1",
        "own.WEIGHTS.append(3)",
        "own.WEIGHTS.pop()",
        "own.TABLE[4321] = 1.001",
        "own.Gas.gamma = 1.4",
        "own.AIR.set_mass(4)",
        "own.linear = lambda: 2",
        "own.MODELS['mine'] = lambda: 2",
    ],
)
@pytest.mark.parametrize("body", ["return own.f()", "from own import f; return f()"])
def test_a_change_inside_a_package_is_refused(module, change, body):
    own = module(PACKAGE, folder="site-packages")
    f = script(f"def g(): {body}", own=own)["g"]
    assert f() == on_a_worker(sent(f))()
    script(change, own=own)
    with pytest.raises(RuntimeError, match=r"own\..* was .*register_pickle_by_value\(own\)"):
        on_a_worker(sent(f))


def test_so_is_one_inside_a_large_package(module, tmp_path):
    (folder := tmp_path / "site-packages/own").mkdir(parents=True)
    for number in range(120):
        (folder / f"part{number}.py").touch()
    (folder / "__init__.py").touch()
    gas = module(PACKAGE, "own.gas", folder="site-packages")
    gas.G = 2
    pickled = sent(gas.f)
    del sys.modules["own.gas"]
    with pytest.raises(RuntimeError, match=r"own\.gas\.G was 2"):
        on_a_worker(pickled)


@pytest.mark.parametrize("use", [lambda: scipy.constants.c, lambda: scipy.constants.lambda2nu(1.0)])
def test_so_is_a_changed_constant_of_scipy(use, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(scipy.constants, "c", 1.0)
        patch.setattr("scipy.constants._constants.c", 1.0)
        pickled = sent(use)
    with pytest.raises(RuntimeError, match=r"\.c was 1\.0"):
        pickle.loads(pickled)


@pytest.mark.parametrize(
    "body",
    [
        "MEMO[x] = x",
        "MEMO.setdefault(x, x)",
        "memo = MEMO; memo[x] = x",
        "remember(_MEMO, x)",
        "COUNTS['calls'] += 1",
        "LOG.append(x)",
        "np.add(x, 1, out=WORK)",
        "WORK[:] = x",
        "TIMER.tick()",
    ],
)
def test_what_a_trial_call_leaves_in_a_package_is_no_setting(module, body):
    text = f"""
import numpy as np
class Timer:
    def __init__(self): self.calls = 0
    def tick(self): self.calls += 1
MEMO, _MEMO, COUNTS, LOG, WORK, TIMER = {{}}, {{}}, {{"calls": 0}}, [], np.zeros(2), Timer()
def remember(table, x): table[x] = x
def f(x): {body}; return x
"""
    own = module(text, folder="site-packages")
    assert own.f(3) == on_a_worker(sent(own.f))(3)


def test_the_precision_that_a_helpers_import_has_set_holds_in_its_calls_alone(module):
    with decimal.localcontext():
        own = module(
            "import decimal\ndecimal.getcontext().prec = 2\ndef f(): return float(decimal.Decimal(1) / 3)"
        )
        pickled, recipe = sent(own.f), pack_recipe(lambda send: send(own.f))
    assert on_a_worker(pickled)() == on_a_worker(OpenRecipe(recipe).run(sent))() == 0.33
    assert decimal.getcontext().prec == 28


def test_a_style_and_a_way_to_join_reach_the_workers():
    def width_and_size():
        from matplotlib.figure import Figure

        one, other = (xarray.DataArray([1], {"x": [place]}) for place in range(2))
        return Figure().get_figwidth(), (one + other).size

    with matplotlib.rc_context({"figure.figsize": (2, 1)}), xarray.set_options(arithmetic_join="outer"):
        pickled = sent(width_and_size)
    assert pickle.loads(pickled)() == (2, 2)


LIBRARIES = """
import io, cftime, h5py, joblib, numba, numcodecs, psutil, threadpoolctl, toolz, yaml, zarr
import dateutil.parser, numpy as np, pandas as pd, rich.console, scipy.signal, xarray as xr
from matplotlib.figure import Figure
from PIL import Image
from sklearn.cluster import KMeans

def f():
    x = np.arange(16.0)
    for kind in "png", "tiff":
        Image.fromarray(np.zeros((2, 2), "u1")).save(io.BytesIO(), kind)
    (figure := Figure()).add_subplot().plot(x)
    figure.savefig(io.BytesIO())
    threads = numba.config.NUMBA_NUM_THREADS
    with h5py.File(io.BytesIO(), "w") as file, threadpoolctl.threadpool_limits(threads):
        file["x"] = zarr.array(x)[:]
    rich.console.Console(file=io.StringIO()).print(yaml.safe_load(yaml.safe_dump({"a": 1})))
    joblib.Parallel()(joblib.delayed(toolz.identity)(n) for n in range(psutil.Process().num_threads()))
    cftime.num2date(1, "days since 2000-01-01"), dateutil.parser.parse("2000-01-01")
    numcodecs.Zlib().encode(x)
    KMeans(2).fit(x[:, None]), scipy.signal.welch(x, nperseg=4)
    return float(xr.DataArray(pd.Series(x).rolling(2).mean()).sum())
"""


def test_ordinary_use_of_libraries_is_not_refused_by_a_new_process(monkeypatch):
    f = script(LIBRARIES)["f"]
    expected, pickled = f(), sent(f)
    monkeypatch.setenv("NUMBA_NUM_THREADS", "7")
    worker = "import pickle, sys; sent = sys.stdin.buffer.read(); print([pickle.loads(sent)() for _ in 'ab'])"
    ended = subprocess.run([sys.executable, "-c", worker], input=pickled, capture_output=True)
    assert ended.stdout.decode() == f"{[expected] * 2}\n", ended.stderr.decode()
