# The demo's solver

The demo needs a simulation that is decomposed over processes, starts from a wheel with no MPI, writes nothing to disk,
and is turbulent within seconds on two cores.

## Ranks

The Poisson solve is global, so each Runge-Kutta stage has two barriers: one after the ranks have written their rows and
poloidal transforms to shared memory, and one after each has solved its share of the modes.

| Barrier | One step, 4 ranks on 2 cores, three runs of 60 steps |
|---|---|
| `multiprocessing.Barrier` | 50.7, 49.1, 50.2 ms |
| One byte each way on a socket to rank 0 | 36.2, 33.1, 42.1 ms |

Both were passed as `barrier` to `Slab`, in forked processes on a shared Xeon machine. The socket stays for more than
its speed. A dead rank closes it, so the others end without a timeout. Rank 0's byte can say "stop", so all ranks put
the same number of steps after Ctrl-C. And it needs no named semaphore, with a tracker process to clean up after it.

## A wrong guess about the time step

The first version limited the step by the flow's speed, and to 0.1. It looked turbulent, but the density's peak went
from 2.7 to 20 within 1.6 time units, where the drift waves grow at a rate near 0.1. The parallel coupling damps the
longest wave at a rate of 34, so that step was beyond the scheme's stability limit, and the "turbulence" was the scheme's
own. With a limit of 0.05 the peak stays between 8 and 12. `tests/unit/analyses/test_solver.py` compares a small wave's growth
and frequency with the dispersion relation, which a picture cannot do.

The run starts from smooth waves at the saturated amplitude, so that nobody waits through the linear phase. The alert's
level of 10 is the 70th percentile of the edge's peak over steps 100 to 400, so that it both fires and clears.
