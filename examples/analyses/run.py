"""Run every example on a local cluster, fed by a toy wave: `python examples/analyses/run.py`."""

import numpy as np
from dmd import dmd_rates
from five_point import five_point_derivative
from flux import radial_flux
from gradient import radial_field
from growth import growth_rate
from histogram import histogram
from moment import parallel_flow
from picture import picture
from running import running_statistics
from spectrogram import spectrogram
from spectrum import toroidal_spectrum

import tailrace

STEPS = 8
R, ANGLE = np.linspace(0.1, 1, 16), np.linspace(0, 2 * np.pi, 16, endpoint=False)
V = np.linspace(-4, 4, 33)


def fields(time):
    r, theta, zeta = np.meshgrid(R, ANGLE, ANGLE, indexing="ij")
    phase = 3 * theta - 2 * zeta - time
    return {
        "phi": r**2 + r * np.cos(phase),
        "velocity": 3 * np.sin(phase),
        "density": 1e19 * (1 + 1e-3 * np.sin(phase + 0.3)),
        "f": np.exp(-((V - R[:, None] * np.sin(time)) ** 2)),
    }


def analyses(client):
    phi, velocity, density, f = map(client.array, ("phi", "velocity", "density", "f"))
    return {
        "spectrum": toroidal_spectrum(phi),
        "flow": parallel_flow(f, V),
        "flux": radial_flux(density, velocity),
        "field": radial_field(phi, R),
        "histogram": histogram(phi, np.linspace(-1, 2, 7)),
        "running": running_statistics(phi[:, :, 0, 0]),
        "rate": five_point_derivative(phi)[:, :, 0, 0],
        "spectrogram": spectrogram(phi[:, -2:, 0, 0], n=6, hop=2),
        "growth": growth_rate(phi, n=4),
        "dmd": dmd_rates(velocity, n=4, rank=2),
        "picture": picture(phi, zeta=0, factor=4),
    }


def main():
    blocks = {
        name: tailrace.Block(x.shape, (0,) * x.ndim, x.shape, "float64") for name, x in fields(0).items()
    }
    with tailrace.LocalCluster(workers=2) as cluster, tailrace.Client(cluster.address) as client:
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks) as bridge:
            job = client.submit(analyses(client), name="examples")
            bridge.wait_for_analysis(timeout=60)
            readers = {name: job.results(name, start=0) for name in job.analyses}
            for step in range(STEPS):
                bridge.put(fields(0.1 * step), time=0.1 * step)
                latest = {name: next(reader) for name, reader in readers.items()}
        np.set_printoptions(precision=3, suppress=True, linewidth=110)
        for name, result in latest.items():
            print(f"{name}, step {result.step}, {result.status}:\n{result.value}\n")


if __name__ == "__main__":
    main()
