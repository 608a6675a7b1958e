"""Helpers with f2py and Numba, and a notebook, on workers that know nothing of the analyst's folder."""

import os
import shutil
import subprocess
import sys

import pytest

import tailrace

FORTRAN = """
module physics
  real(8), parameter :: one = 1
  real(8) :: gain = 5
  real(8), allocatable :: weights(:)
  real(8), private :: hidden = 0
contains
  subroutine set_up()
    hidden = 1000
  end subroutine
  subroutine prepare(n)
    integer, intent(in) :: n
    allocate(weights(n))
    weights = 10
  end subroutine
  subroutine total(x, answer)
    real(8), intent(in) :: x(:)
    real(8), intent(out) :: answer
    answer = hidden + one * gain * sum(weights * x)
  end subroutine
end module
"""
WRAPPER = """
from kernels import physics
physics.set_up()
READY = False
def total(x):
    global READY
    if not READY:
        physics.prepare(len(x))
        READY = True
    return physics.total(x)
"""
JITTED = """
import numba, numpy as np
import config
WEIGHTS = np.full(2, 10.0)
@numba.njit(cache=True)
def weighted(x): return (WEIGHTS * x).sum()
@numba.njit
def lazy(x): return config.GAIN * weighted(x)
@numba.njit("f8(f8)")
def eager(x): return 1.0 if x < 1 else 3 * eager(x - 1)
@numba.vectorize(["f8(f8)"])
def doubled(x): return 2 * x
@numba.extending.register_jitable
def gain(): return config.GAIN
@numba.experimental.jitclass([("total", numba.float64)])
class Meter:
    def __init__(self, x): self.total = gain() * x[0]
@numba.stencil
def slope(x): return x[1] - x[0]
"""
HEAD = """
import sys, numpy as np, tailrace
def number(x, f): return x.apply(f, shape=(), dtype=float)
"""
RUN = """
def run(address, is_recipe):
    arrays = {"u": tailrace.Block((2,), (0,), (2,), "float64")}
    bridge = tailrace.Bridge(address, rank=0, size=1, arrays=arrays)
    with tailrace.Client(address) as client, bridge:
        job = client.submit(analyses if is_recipe else analyses(client.arrays(timeout=120)))
        assert bridge.wait_for_analysis(120)
        readers = [job.results(name, timeout=120) for name in sorted(job.analyses)]
        bridge.put({"u": np.ones(2)})
        results = [*map(next, readers)]
        job.cancel()
    return [result.value if result.status == "ok" else result.reason for result in results]
"""


@pytest.fixture(scope="module")
def address():
    with tailrace.LocalCluster(1, "8GB") as cluster:
        yield cluster.address


def printed(folder, text):
    (folder / "study.py").write_text(text)
    return subprocess.check_output([sys.executable, "study.py"], cwd=folder, text=True).splitlines()[-1]


@pytest.mark.skipif(not shutil.which("gfortran"), reason="it needs gfortran")
def test_a_call_has_its_own_fortran_variables_and_what_the_wrappers_import_has_set_up(tmp_path, address):
    (tmp_path / "kernels.f90").write_text(FORTRAN)
    (tmp_path / "wrapper.py").write_text(WRAPPER)
    build = [sys.executable, "-m", "numpy.f2py", "-c", "kernels.f90", "-m", "kernels", "--backend", "meson"]
    path = os.pathsep.join([os.path.dirname(sys.executable), os.environ["PATH"]])
    subprocess.run(build, cwd=tmp_path, env=os.environ | {"PATH": path}, check=True)
    study = f"""{HEAD}{RUN}
import wrapper
wrapper.total(np.ones(2))
wrapper.physics.gain = 2
def analyses(arrays):
    first = number(arrays["u"], wrapper.total)
    wrapper.physics.gain = 3
    return {{"both": 10_000 * first + number(arrays["u"], wrapper.total)}}
print(*run({address!r}, True), *run({address!r}, False))
"""
    assert printed(tmp_path, study) == "10401060.0 10401060.0"


@pytest.mark.parametrize("is_recipe", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_numba_compiles_each_calls_copy_with_its_own_constants(tmp_path, address, is_recipe):
    pytest.importorskip("numba")
    (tmp_path / "config.py").write_text("GAIN = 5")
    (tmp_path / "jitted.py").write_text(JITTED)
    study = f"""{HEAD}{RUN}
import config, jitted
def analyses(arrays):
    first = number(u := arrays["u"], jitted.lazy)
    config.GAIN = 2
    return {{
        "a": 1000 * first + number(u, jitted.lazy),
        "b": number(u.map(jitted.doubled, elementwise=True), lambda x: jitted.eager(x[0])),
        "c": number(u, lambda x: jitted.Meter(x).total + jitted.slope(np.cumsum(x))[0]),
    }}
print(*run({address!r}, {is_recipe}))
"""
    assert printed(tmp_path, study) == "100040.0 9.0 3.0"


def test_a_notebook_gets_its_cells_and_its_reloaded_helper_as_they_are_now(tmp_path, address):
    pytest.importorskip("IPython")
    (tmp_path / "helper.py").write_text("def total(x): return x.sum()")
    cells = [
        f"{HEAD}{RUN}import dask, dataclasses, importlib, pathlib, helper\nlog = open('log', 'w')",
        "gain = 2\n@dataclasses.dataclass\nclass Peak: height: float",
        "def analyses(a): return {'x': a['u'].map(dask.delayed(lambda x: Peak(gain * helper.total(x))))}",
        f"found = run({address!r}, False)",
        "pathlib.Path('helper.py').write_text('def total(x): return 10 * x.sum()'); importlib.reload(helper)",
        f"gain = 3\nfound += run({address!r}, True)",
        "print(found == [Peak(4), Peak(60)] or found)",
    ]
    notebook = (
        "from IPython import InteractiveShell\nshell = InteractiveShell.instance(ipython_dir='.')\n"
        f"for cell in {cells!r}: shell.run_cell(cell).raise_error()"
    )
    assert printed(tmp_path, notebook) == "True"
