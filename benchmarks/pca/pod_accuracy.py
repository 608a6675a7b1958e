"""The truncated PCA against a batch PCA, on several spectra: `python -m benchmarks.pca.pod_accuracy`.

Each field has 4,096 float32 features, made of 400 orthogonal modes with Gaussian amplitudes. A row is the
median, over 8 such fields, of the worst of 8 components. The last line compares `error` with the truth,
over the fields where truncation outweighs rounding.
"""

import argparse

import numpy as np
from threadpoolctl import threadpool_limits

import tailrace
from tailrace.analyses.pca.api import SPARE_DIRECTIONS
from tests.unit.harness import Simulation

FEATURES, MODES, COMPONENTS, FIELDS = 4096, 400, 8, 8
ROUNDING = 1e-5
ORDER = np.arange(1, MODES + 1)


def switching(noise):
    first, second = np.array_split(noise / ORDER, 2)
    return np.vstack([first, second[:, ::-1]])


def with_wave(noise, envelope):
    """`envelope` takes the share of the run that has passed."""
    steps = np.arange(len(noise))[:, None]
    wave = envelope(steps / len(noise)) * np.cos(0.3 * steps + [0, np.pi / 2])
    return np.hstack([(noise / ORDER)[:, :-2], wave])


SPECTRA = {
    "0.3^i": lambda noise: noise * 0.3**ORDER,
    "0.7^i": lambda noise: noise * 0.7**ORDER,
    "1/i": lambda noise: noise / ORDER,
    "1/√i": lambda noise: noise / np.sqrt(ORDER),
    "switching": switching,
    "late wave": lambda noise: with_wave(noise, lambda share: 0.7 * (share >= 0.75)),
    "growing wave": lambda noise: with_wave(noise, lambda share: 2 * np.exp(20 * (share - 1))),
}


def measure(spectrum, steps, spare, seed):
    rng = np.random.default_rng(seed)
    modes = np.linalg.qr(rng.normal(size=(FEATURES, MODES))).Q.T
    field = (spectrum(rng.normal(size=(steps, MODES))) @ modes).astype(np.float32)
    simulation = Simulation({"x": field}, (1,))
    pca = simulation.values(tailrace.incremental_pca(simulation["x"], COMPONENTS, spare=spare))[-1]
    _, singular, batch = np.linalg.svd(field - field.mean(axis=0, dtype=float), full_matrices=False)
    singular, batch = singular[:COMPONENTS], batch[:COMPONENTS]
    chord = np.linalg.norm(
        pca.components * np.sign(np.vecdot(batch, pca.components))[:, None] - batch, axis=1
    )
    error = abs(pca.explained_variance * (steps - 1) / singular**2 - 1).max()
    return np.degrees(2 * np.arcsin(chord.max() / 2)), error, pca.error, pca.dropped


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--spare", type=int, default=SPARE_DIRECTIONS)
    options = parser.parse_args()
    print(f"{'':14}   degrees  variance     error   dropped")
    ratios = []
    for name, spectrum in SPECTRA.items():
        figures = [measure(spectrum, options.steps, options.spare, seed) for seed in range(FIELDS)]
        print(f"{name:14}" + "".join(f"{figure:10.2g}" for figure in np.median(figures, axis=0)), flush=True)
        ratios += [estimate / error for _, error, estimate, _ in figures if error > ROUNDING]
    near = sum(0.2 <= ratio <= 5 for ratio in ratios)
    print(f"error was within a factor of five of the truth in {near} of {len(ratios)} runs")


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
