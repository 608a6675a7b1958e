"""What an analyst has changed in an installed package reaches the workers, or else the job is refused."""

import contextlib
import decimal
import operator
import pickle
import subprocess
import sys

import matplotlib
import numpy as np
import pytest
import scipy.constants
import xarray

import tailrace
from tailrace.campaign import recipes
from tailrace.campaign.identity.definitions import Definitions
from tailrace.campaign.identity.digests import Digests
from tailrace.campaign.identity.earlier_releases import EARLIER_DIGESTS, DigestsWithoutDetails
from tailrace.campaign.recipe_modules import OpenRecipe, pack_recipe
from tailrace.executor.copies.taking import Copy
from tailrace.protocol.state.public_calls import observed_by
from tests.unit.campaign.test_identity import analysis_of
from tests.unit.executor.copies.travel import on_a_worker, script, sent
from tests.unit.harness import Simulation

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
        "own.AIR.gamma = 1.4",
        "own.AIR.energy = lambda: 2",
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


LAZY = """
import functools, os
class Tables:
    @functools.cached_property
    def gains(self): return {"edge": 1.0}
    @functools.cached_property
    def threads(self): return os.environ["OWN_THREADS"]
    def __getattr__(self, name):
        if name != "shift": raise AttributeError(name)
        setattr(self, name, 2)
        return 2
TABLES = Tables()
def f(): return TABLES.threads and TABLES.gains["edge"] + TABLES.shift
"""


@pytest.mark.parametrize("change", ["own.TABLES.gains['edge'] = 2.0", "own.TABLES.gains = {'edge': 2.0}"])
def test_a_lazy_attribute_is_a_setting_only_once_it_is_changed(module, monkeypatch, change):
    own = module(LAZY, folder="site-packages")
    monkeypatch.setenv("OWN_THREADS", "8")
    expected, pickled = own.f(), sent(own.f)
    script(change, own=own)
    changed = sent(own.f)
    monkeypatch.setenv("OWN_THREADS", "1")
    assert on_a_worker(pickled)() == expected
    with pytest.raises(RuntimeError, match=r"gains\['edge'\] was 2\.0 .* is 1\.0"):
        on_a_worker(changed)


def test_the_order_of_a_registry_is_no_setting(module):
    text = """
FORMATS: list[str] = []
AXES = ["x"]
def register(name, axis): FORMATS.append(name); AXES.append(axis)
def f(): return len(FORMATS), AXES[0]
register("bmp", "y"), register("png", "z")
"""
    own = module(text, folder="site-packages")
    own.FORMATS.reverse()
    assert on_a_worker(sent(own.f))() == (2, "x")
    own.AXES.reverse()
    with pytest.raises(RuntimeError, match="AXES"):
        on_a_worker(sent(own.f))


@pytest.mark.parametrize("way", [Digests, DigestsWithoutDetails, *EARLIER_DIGESTS])
def test_a_precision_counts_in_no_digest_of_an_earlier_release(way):
    def definition(digits):
        sim, definitions = Simulation({"u": np.ones((1, 2))}, (1,)), Definitions(way, {}, 0, 0, bytes)
        with decimal.localcontext(prec=digits), observed_by(definitions):
            third = sim["u"].apply(lambda _: float(decimal.Decimal(1) / 3), shape=(), dtype=float)
        return definitions.of(third).exact

    assert (definition(28) != definition(50)) == (way is Digests)


@pytest.mark.parametrize(
    ("first", "last"),
    [
        ("pass", "third(0)"),
        ("import own", "pass"),
        ("import plain", "third(0)"),
        ("third(0)", "pass"),
        ("import own", "decimal.getcontext().prec = 60"),
    ],
)
def test_a_recipe_that_sets_a_precision_is_the_same_each_time_it_runs(module, first, last):
    text = f"""
def third(_):
    decimal.getcontext().prec = 50
    return float(decimal.Decimal(1) / 3)
def analyses(arrays):
    {first}
    average = tailrace.time_average(arrays["phi"].apply(third, shape=(), dtype=float))
    {last}
    return dict(x=average)
"""
    with decimal.localcontext():
        module("import decimal\ndecimal.getcontext().prec = 50", folder="site-packages")
        module("", "plain", folder="site-packages")
    with decimal.localcontext():
        packed = recipes.pack(script(text, decimal=decimal, tailrace=tailrace)["analyses"])
        del sys.modules["own"], sys.modules["plain"]
        one, other = (analysis_of(packed).states.signature for _ in range(2))
    assert (one.scans, one.doubt) == (other.scans, other.doubt)


def test_the_traps_of_decimal_go_along():
    with decimal.localcontext() as context:
        context.traps[decimal.DivisionByZero] = False
        pickled = sent(lambda: decimal.Decimal(1) / 0)
    assert pickle.loads(pickled)().is_infinite()
    assert decimal.getcontext().traps[decimal.DivisionByZero]


def test_a_copy_is_loaded_with_its_precision():
    class Third:
        """It is rounded as it loads, like an array of JAX."""

        def __reduce__(self):
            return operator.truediv, (decimal.Decimal(1), 3)

    third = Third()
    with decimal.localcontext(prec=50):
        pickled = sent(lambda: third == decimal.Decimal(1) / 3)
    assert pickle.loads(pickled)()
    assert decimal.getcontext().prec == 28


@pytest.mark.parametrize("use", ["own.f", "f"])
def test_the_precision_that_a_workers_import_sets_outlasts_the_copy(module, use):
    with decimal.localcontext():
        own = module("import decimal\ndecimal.getcontext().prec = 50\ndef f(): pass", folder="site-packages")
        decimal.getcontext().prec = 60
        text = f"def g(): return {use}() or decimal.getcontext().prec"
        pickled = sent(script(text, own=own, f=own.f, decimal=decimal)["g"])
    with decimal.localcontext():
        assert (on_a_worker(pickled)(), decimal.getcontext().prec) == (60, 50)


@pytest.mark.parametrize("is_from_a_file", [False, True])
def test_a_font_size_is_sent_and_not_refused(is_from_a_file, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setitem(matplotlib.rcParams, "font.size", 14)
        if is_from_a_file:
            patch.setitem(matplotlib.rcParamsOrig, "font.size", 14)
        pickled = sent(lambda: matplotlib.rcParams["font.size"])
    assert pickle.loads(pickled)() == 14


def test_a_themes_colour_map_goes_along():
    matplotlib.colormaps.register(matplotlib.colors.ListedColormap(["k", "r"], "theme"))
    with matplotlib.rc_context({"image.cmap": "theme"}):
        pickled = sent(lambda: matplotlib.cm.ScalarMappable().cmap(1))
    matplotlib.colormaps.unregister("theme")
    assert pickle.loads(pickled)() == (1, 0, 0, 1)
    assert "theme" not in matplotlib.colormaps


def test_a_style_that_a_worker_cannot_follow_fails_no_step(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setitem(matplotlib.colors.get_named_colors_mapping(), "brand", "#123456")
        with matplotlib.rc_context({"text.usetex": True, "text.color": "brand"}):
            pickled = sent(lambda: [matplotlib.rcParams[f"text.{name}"] for name in ("usetex", "color")])
    monkeypatch.setenv("PATH", "")
    assert pickle.loads(pickled)() == [False, "black"]


def test_nor_does_the_style_of_a_library_that_it_lacks(monkeypatch):
    def f(shows=False):
        if shows:
            from matplotlib import pyplot

            pyplot.show()
        return 1

    with matplotlib.rc_context({"font.size": 14}):
        pickled = sent(f)
    monkeypatch.setitem(sys.modules, "matplotlib", None)
    assert pickle.loads(pickled)() == 1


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


def test_an_option_does_not_import_its_library_ahead_of_the_analysts_modules():
    with matplotlib.rc_context({"font.size": 14}):
        pickled = sent(script("def f():\n    import matplotlib.pyplot")["f"])
    program = "import pickle, sys; pickle.load(sys.stdin.buffer); print('matplotlib' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", program], input=pickled) == b"False\n"


def test_a_list_of_numbers_is_no_registry_though_it_starts_empty(module):
    text = "GAINS = []\ndef set_gains(*new): GAINS[:] = new\nset_gains(1.0)\ndef f(): return GAINS[0]"
    (own := module(text, folder="site-packages")).set_gains(100.0)
    with pytest.raises(RuntimeError, match=r"own\.GAINS"):
        on_a_worker(sent(script("def g(): return own.f()", own=own)["g"]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4613")
def test_a_setting_in_a_dict_that_the_code_also_writes_to_is_followed_or_refused(module):
    own = module("OPTIONS = {}\ndef f(): return OPTIONS.setdefault('gamma', 2)", folder="site-packages")
    own.OPTIONS["gamma"] = 1.4
    with contextlib.suppress(RuntimeError):
        assert on_a_worker(sent(own.f))() == 1.4


def test_a_second_name_for_a_slot_is_copied():
    class Point:
        __slots__ = ("y",)

    class Named(Point):
        height = Point.y

    def f():
        (point := Named()).height = 2
        return point.y, point.height

    assert Copy([f], "f").open().value(0)() == (2, 2)


def test_a_private_attribute_that_a_setter_has_changed_is_followed_or_refused(module):
    own = module(PACKAGE.replace("self.mass", "self._mass"), folder="site-packages")
    f = script("def g(): return own.f()", own=own)["g"]
    own.AIR.set_mass(4)
    with contextlib.suppress(RuntimeError):
        assert on_a_worker(sent(f))() == f()
