# A physicist's day: flux, spectrum, WarpX, notifications and pools

The physics tester, a model, wrote its recipes from the manual, and ran them on separate processes on four busy cores. It read the code of `--notify` before it tested that.

## What held

**A flux and its error.** Each kind had 400 series of 4,000 uneven steps, with a transient that `where` left out. The means equal NumPy's to 2e-14.
The stop is the manual's, at an error of 5% of the mean, and was looked at on every 20th step. A share of 400 series is uncertain by about 1%, and a share of fewer by more.

| Series | Have an error at the end | Two errors cover the truth | Stopped | They cover it at the stop |
|---|---|---|---|---|
| White noise | 100% | 95.5% | 100% | 95.0% |
| Correlated over 3 steps | 100% | 97.0% | 100% | 94.5% |
| Correlated over 10 steps | 68% | 94.9% | 60% | 94.2% |
| Oscillating | 100% | 95.5% | 100% | 97.5% |
| Over 1 step, with a weak part over 20 | 100% | 97.5% | 100% | 91.5% |
| Bursty (log-normal) | 100% | 95.3% | 23% | 87.2% |

So the first series to stop are covered less often if they are skewed: one without a large burst so far has both a low mean and a small error.
Likewise, of the 4% of the third kind that had an error at step 2,000, it covered only 80%. `examples/scan` stopped two members on convergence.

**Spectra.** A k-omega spectrum, a cross-spectrum and its coherence equal SciPy's to 3e-15, and the flux's mean equals NumPy's. The run had a killed worker, a killed scheduler, a killed simulation, a restart on a new cluster with other blocks, and eight redistributions.
In a first try the whole cluster was killed before the slower analyses had reached the checkpoint. Their values then named the steps that they lacked.

**WarpX 26.10**, from conda-forge, on one rank. An alert fired at iteration 60, and WarpX ended with a checkpoint at 63. A restart from there had each step once, and went on with its average.

**The ADIOS2 engine on four ranks.** The stop signal came once, to rank 0, also with two outputs in a pool. Blocks that overlap, leave a gap or change shape failed only their own analyses.
An array that one rank stopped putting, and a wrong parameter on one rank, ended only the live output.

**`--notify`** gave all six events on a cluster and on a pool, and followed a replaced job and a replaced cluster. Its summaries came after the quiet time, and at SIGTERM. Commands that slept for 25 s delayed no later event.

**Pools.** No step was lost or skipped when a member's worker, the `pool` command, or one of three machines was killed. `watch` printed as many results as there were steps. A killed member restarted under its name.
`plan` took the pool. In Chromium the page listed the members, plotted them and opened one, and markup in a parameter stayed text.

## What it found

- [7120](../bugs/7120-alert-of-a-new-run-is-not-told.md): an alert of a new run was hidden by the run before.
- [7121](../bugs/7121-notify-exits-0-after-a-refusal.md): a refused recipe gave exit code 0.
- [7122](../bugs/7122-cluster-is-lost-untold.md): a run could end with its cluster, and get no event.

It left these as they are:

- A run's period is known only after about 2 s of steps, and is measured anew after each redistribution. A stall before then is told only after the quiet time.
- If one rank's live output ends, each other rank lists its undelivered steps one by one as it closes.
- `plan` says of an array of eight numbers that a sum "would cost put 819,344% of the copy".

## What it did not try

WarpX on several ranks or with a refined level, `OnError=raise`, an alert that hangs, a pool on real machines or under Slurm, and the costs of a member.
