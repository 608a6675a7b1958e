"""What varied diagnostics cost an executor: `python -m benchmarks.micro.diagnostics`.

They are those of `benchmarks.wide`, and many others on the same fields. One runner in this process
computes each in turn, so nothing is sent. Figures are the median CPU ms of a step, and that of the first,
which includes compiling. Every answer is checked against NumPy.
"""

import argparse
import statistics
import time
from unittest.mock import patch

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.wide.diagnostics import DIAGNOSTICS, MU, QUADRATURE, SPACE, V_PARALLEL, radial_velocity
from benchmarks.wide.plasma import Plasma
from tailrace.executor.runner import Runner
from tests.unit.harness import Simulation

STEPS = 5
ANGLES = (2, 3)


def fluctuation(x):
    return x - x.mean(axis=ANGLES, keepdims=True)


def laplacian(x):
    inner = x[:, 1:-1, 1:-1]
    return x[:, 2:, 1:-1] + x[:, :-2, 1:-1] + x[:, 1:-1, 2:] + x[:, 1:-1, :-2] - 4 * inner


def gradient_length(a):
    slope = np.gradient(a["T"], np.linspace(1, 2, a["T"].shape[1]) ** 2, axis=1)
    return (slope / a["T"]).mean(axis=ANGLES)


def cross_phase(a):
    n, phi = (np.fft.rfft(a[name], axis=3) for name in ("n", "phi"))
    return (n * phi.conj()).mean(axis=(1, 2))


def moments(a):
    weights = QUADRATURE, QUADRATURE * V_PARALLEL, QUADRATURE * (V_PARALLEL**2 + MU)
    density, flow, pressure = ((a["f"] * w).sum(axis=(4, 5)) for w in weights)
    return (abs(density) + abs(flow) + abs(pressure)).mean(axis=ANGLES)


def vorticity(a):
    along_r, along_theta = (np.gradient(a["phi"], axis=axis) for axis in (1, 2))
    return np.gradient(along_r, axis=1) + np.gradient(along_theta, axis=2)


def structure_function(a):
    return (abs(np.roll(a["n"], 4, axis=3) - a["n"]) ** 3).mean(axis=ANGLES)


def mode_amplitude(a):
    theta, zeta = np.ix_(*[np.linspace(0, 2 * np.pi, n, endpoint=False) for n in a["phi"].shape[2:]])
    return abs((a["phi"] * np.exp(1j * (3 * theta - 2 * zeta))).mean(axis=ANGLES))


def shells(a):
    power = abs(a["phi_k"]) ** 2
    k = np.sqrt(sum(index**2 for index in np.ix_(*[np.linspace(0, 1, n) for n in power.shape[1:]])))
    return np.histogram(k * np.ones_like(power), bins=32, range=(0, 2), weights=power)[0]


def profile(a):
    return np.linspace(1, 2, a["n"].shape[2] * a["n"].shape[3]).reshape(a["n"].shape[2:])


def metric(shape):
    return np.linspace(1, 2, np.prod(shape)).reshape(shape)


OTHERS = {
    "reynolds": lambda a: (fluctuation(a["n"]) * fluctuation(a["phi"])).mean(axis=ANGLES),
    "enstrophy": lambda a: (laplacian(a["phi"]) ** 2).sum(axis=SPACE),
    "courant": lambda a: abs(radial_velocity(a)).max(axis=SPACE),
    "steepness": gradient_length,
    "kurtosis": lambda a: (fluctuation(a["n"]) ** 4).mean(axis=ANGLES) / a["n"].var(axis=ANGLES) ** 2,
    "weighted": lambda a: np.average(a["T"], axis=ANGLES, weights=a["jacobian"] * np.ones_like(a["T"])),
    "core": lambda a: np.where(a["surface"] < 8, a["n"] * a["T"] * a["jacobian"], 0).sum(axis=SPACE),
    "clipped": lambda a: np.clip(a["n"], 1.5, 2.5).mean(axis=ANGLES),
    "entropy": lambda a: (a["n"] * np.log(abs(a["T"]) ** 1.5 / abs(a["n"]))).sum(axis=SPACE),
    "mach": lambda a: np.hypot(a["n"], a["phi"]).max(axis=SPACE),
    "modes": lambda a: (abs(a["phi_k"]) ** 2).sum(axis=(1, 2)),
    "zonal": lambda a: a["phi_k"].std(axis=ANGLES),
    "phase": cross_phase,
    "moments": moments,
    "free": lambda a: (abs(a["f"]) ** 2 * QUADRATURE).sum(axis=(1, 2, 3)),
    "peak": lambda a: abs(a["f"]).max(axis=(1, 2, 3, 4, 5)),
    "pdf": lambda a: np.histogram(a["n"] * a["T"], bins=100, range=(2, 10), weights=a["n"])[0],
    "joint": lambda a: joint(a["n"], a["phi"]),
    "vorticity": lambda a: (vorticity(a) ** 2).mean(axis=SPACE),
    "shear": lambda a: radial_velocity(a).std(axis=ANGLES),
    "bursts": lambda a: np.histogram(a["n"] * radial_velocity(a), bins=50, range=(-40, 40))[0],
    "structure": structure_function,
    "skewness": lambda a: (fluctuation(a["T"]) ** 3).mean(axis=ANGLES) / a["T"].std(axis=ANGLES) ** 3,
    "boltzmann": lambda a: (a["n"] * np.exp(a["phi"] / a["T"]) * a["jacobian"]).sum(axis=ANGLES),
    "collisions": lambda a: (a["n"] * a["T"] ** -1.5).mean(axis=ANGLES),
    "sound": lambda a: np.sqrt(a["T"] / a["n"]).max(axis=SPACE),
    "angle": lambda a: np.angle(a["phi_k"]).mean(axis=ANGLES),
    "mode": mode_amplitude,
    "shells": shells,
    "shaped": lambda a: (a["n"] * a["T"] * profile(a)).sum(axis=ANGLES),
    "metric": lambda a: (metric(a["n"].shape[1:]) * a["n"] * a["T"]).sum(axis=ANGLES),
    "hottest": lambda a: a["T"].argmax(axis=3).sum(axis=2),
    "plane": lambda a: (a["n"] * a["T"])[..., 0],
    "poloidal": lambda a: (abs(np.fft.fft(a["phi"], axis=2)) ** 2).mean(axis=(1, 3)),
    "integral": lambda a: np.cumsum((a["n"] * a["jacobian"]).sum(axis=ANGLES), axis=1),
    "flow": lambda a: np.einsum("trpzvm,vm->trpz", a["f"], QUADRATURE * V_PARALLEL).real.mean(axis=ANGLES),
    "masked": lambda a: np.nanmean(np.where(a["n"] > 2, a["T"], np.nan), axis=ANGLES),
    "norm": lambda a: np.linalg.norm(a["phi"], axis=ANGLES),
    "rms": lambda a: np.sqrt(((a["n"] / a["n"].mean(axis=3, keepdims=True) - 1) ** 2).mean(axis=ANGLES)),
}
CASES = {name: diagnostic for name, diagnostic in DIAGNOSTICS.items() if name != "alert"} | OTHERS


def joint(x, y):
    if isinstance(x, np.ndarray):
        x, y = x.ravel(), y.ravel()
    return np.histogram2d(x, y, bins=24, range=[(1, 3), (-1, 1)])[0]


def step_ms(simulation, diagnostic, whole):
    """Counts only the time in which the runner works, and not the making of the pieces."""
    spent_s, work = [0.0] * STEPS, Runner.work

    def timed(runner):
        step, began = runner.next_step(), time.thread_time()
        emitted = work(runner)
        spent_s[step] += time.thread_time() - began
        return emitted

    with patch.object(Runner, "work", timed):
        values = simulation.values(diagnostic({name: simulation[name] for name in whole}), workers=1)
    expected = np.squeeze(diagnostic(whole))
    np.testing.assert_allclose(values[-1], expected, rtol=0, atol=1e-5 * abs(expected).max())
    return 1e3 * statistics.median(spent_s), 1e3 * spent_s[0]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--cells", type=int, nargs=3, default=(48, 48, 64), metavar="N", help="of a rank")
    parser.add_argument("--order", choices="CF", default="F")
    options = parser.parse_args()
    plasma = Plasma(options.ranks, tuple(options.cells), 0)
    whole, static = plasma.whole(0), ("jacobian", "surface")
    steps = {
        name: x if name in static else np.broadcast_to(x, (STEPS, *x.shape[1:])) for name, x in whole.items()
    }
    simulation = Simulation(steps, plasma.grid, static=static, order=options.order)
    for name in options.cases or CASES:
        print(
            f"{name:12}" + "".join(f"{ms:8.2f}" for ms in step_ms(simulation, CASES[name], whole)), flush=True
        )


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
