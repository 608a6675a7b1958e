"""One MPI rank of a small laser-wakefield run of FBPIC, which also writes its own openPMD output.

Its arguments are the cluster's address and the last iteration. It goes on from a checkpoint if there is one.
"""

import sys
from pathlib import Path

import numpy as np
from fbpic.lpa_utils.laser import GaussianLaser, add_laser_pulse
from fbpic.main import Simulation
from fbpic.openpmd_diag import ParticleDiagnostic, restart_from_checkpoint, set_periodic_checkpoint
from mpi4py import MPI
from scipy.constants import c, e, m_e

import tailrace

CELLS, LENGTH_M = 400, 40e-6
PERIOD, CHECKPOINT_PERIOD = 10, 200
FLOATS = ("x", "z", "ux", "uy", "uz", "w")


class LiveDiagnostic:
    def __init__(self, bridge, sim, species):
        self._bridge, self._sim, self._species = bridge, sim, species

    def write(self, iteration):
        if iteration % PERIOD == 0:
            columns = {name: getattr(self._species, name) for name in FLOATS}
            self._bridge.wait_for_analysis(60)
            self._bridge.put(
                {"electrons": columns | {"id": self._species.tracker.id}},
                time=iteration * self._sim.dt,
                checkpoint=(iteration + PERIOD) % CHECKPOINT_PERIOD == 0,
            )


def main(address, last_iteration):
    grid = {"zmin": -10e-6, "n_order": 16, "boundaries": {"z": "open", "r": "reflective"}}
    sim = Simulation(CELLS, 30e-6, 30, 20e-6, 2, LENGTH_M / CELLS / c, **grid, verbose_level=0)
    plasma = {"p_zmin": 35e-6, "p_rmax": 18e-6, "p_nz": 2, "p_nr": 2, "p_nt": 4}
    electrons = sim.add_new_species(-e, m_e, 4e24, lambda z, r: np.clip((z - 35e-6) / 10e-6, 0, 1), **plasma)
    electrons.track(sim.comm)
    if Path("checkpoints").exists():
        restart_from_checkpoint(sim)
    else:
        add_laser_pulse(sim, GaussianLaser(a0=4, waist=5e-6, tau=16e-15, z0=15e-6))
    MPI.COMM_WORLD.barrier()
    sim.set_moving_window(v=c)
    set_periodic_checkpoint(sim, CHECKPOINT_PERIOD)
    arrays = {"electrons": tailrace.Particles(dict.fromkeys(FLOATS, "f8") | {"id": "u8"})}
    first_step = sim.iteration // PERIOD
    with tailrace.Bridge(address, comm=MPI.COMM_WORLD, arrays=arrays, first_step=first_step) as bridge:
        on_disk = ParticleDiagnostic(PERIOD, {"electrons": electrons}, sim.comm)
        sim.diags = [on_disk, LiveDiagnostic(bridge, sim, electrons)]
        sim.step(last_iteration - sim.iteration, show_progress=False)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
