# What the last checks of 0.6.0 showed

## Problem

The suite passes by design, since open bugs are marked. So what do the long checks say of the released source, and which leads did nobody follow?

## The checks

The source is that of `48b7b82f`, unless a row names an earlier commit.

| Check | Result |
|---|---|
| `python -m tests.promises`, with fresh seeds | 22 of 26 kept their promises. The four failures are below. |
| The core tester's record check, with Python, C and Fortran ranks amid faults | Eleven soaks with 237 faults and 6,451 accepted steps. Ten were clean, and one is explained below. |
| 4,096 ranks in 64 processes, 256 workers and one kill, at `11773d39` | All 24 steps were accepted, and all 78 answers were right. On 7 steps a `put` took over 0.2 s, and at most 0.31 s, on a machine that others used too. |
| The cases of the bugs that were known in 0.5.0, at `d8131021` | 168 of 191 pass. See below. |
| The 29 scripts of the cases that 0.5.0 had cured, at `5348bf80` | 27 pass. See below. |
| 2,160 fresh simulator seeds of six kinds, at `d8131021` | One failed, 1400172, as it does at `11773d39`. A machine was cut off for 20 s and then lost, a `close` reached its 30 s, and it named three pending steps as undelivered. |

## The four failures

- **`hanging`, with and without `--carry`,** lost a hung analysis' pending steps with their machine, in 3 of 14 stories. No accepted step was lost. Both seeds that were tried at `11773d39` fail there too, and it looks like the rest of [114](bugs/114-suspended-analysis-loses-steps.md).
- **`traffic`** had three puts of 0.27 to 0.37 s, with 128 ranks in each process. That may be [1661](bugs/1661-full-collection-in-put.md), which was not traced this time.
- **`kept`** found no row for the analysis that it judges. Its recorder had been killed and restarted while all checks were starting, and 12 s later four of ten analyses had no rows, though their states were saved. Then the whole batch job was killed.
  The same seed passed four batch jobs on a calmer machine. There, 40 rows were `missed`, against 17 at `11773d39`, in one run each. Neither difference was traced.

## The record check

In one soak, three states started afresh, and said why. Both times one rank had been killed, and the others had gone on past two more checkpoints before the restart went back to the one before.
Without `--keep`, only the last two are kept, as the manual says. That is read from the ranks' logs, and was not tried without the trigger.
The check's script also reported a second soak as failed, because a late log line followed its verdict.

This checker covers values, verdicts, the bound on `put`, endings, replacements, steering, captures and peeks. It leaves out recordings, the dashboard, the built-in analyses and most timings, and has not been tried with planted bugs.

## The cases that do not pass

| Cases | Why |
|---|---|
| 114, 119, 213, two of 220, 313, 320, 512, 515, 517, 522 | They are known issues. That of 515 stops before its verdict. |
| 110, 118, 121 | They count on what has changed: that a worker which is cut off leaves on SIGTERM, that a recipe is compiled in the worker's process group, and that `start=-1` stays within a run. Adapted, all three pass. |
| 218, 219 | They stop at a mistake that is now refused. Adapted, each reports only the one difference that its entry keeps on purpose. |
| 326, 339 | They demand what their fixes have changed, as their entries say. |
| 329, 330, 418, 419 | They need another Python, and were not run with one this time. |
| 340 | It gave no verdict on a busy machine, and passed when it ran alone. |

Of the older cases, `many_analyses.py` had one eviction among 500 analyses, at a load of about 50. It was not repeated.
`recorder_killed_after_replace.py` once saw no recorder start within 60 s. About 100 further replacements, some on a starved core, did not repeat that. The Slurm case was not run.

## Leads that nobody followed

None of these was repeated or traced, so none is a known issue.

- After two machines lost power in a row, dead ranks stayed "silent", and the aborted run's jobs never ended.
- SIGTERM on one of three machines, and then a cut of another, stopped results for 12 s.
- `close` took 30.4 to 31.3 s with a dead scheduler and a hung analysis.
- With two of three machines cut off from the third and from the ranks, steps were skipped.
- Steps that are skipped during a takeover say "the run is ending" if the run closes before it has recovered.
- With checkpoints under a second apart, or spells of `EIO`, a checkpoint's states were never saved.
- After a rollback to a state of 0.4.0, `time_average(phi[5:30:3])` had a `since` of 0 for 5.
- A sketch's components that 0.5.0 had saved differed from the reference on three steps.
- Inside `map`, `np.unique` of a selection with `return_counts` fails its step, and so does `np.piecewise` with a condition of another decomposition.
- An unlabelled result of `map` times a static radial profile pairs by position, and takes that profile's label.
- gfortran 12 crashes as it compiles `z%im` as an argument of `tailrace_stage`.

## What we learnt

Testers of the last fixes kept finding bugs that those fixes had caused. Most came from a fix that guesses what an analyst's code does: by calling it on a sample, by reading its text, or by the libraries that it imports.
Three fixes were undone ([1452](bugs/1452-copy-cuts-a-hidden-tie.md), [1725](bugs/1725-carried-slope-after-a-stray-time.md) and [2001](bugs/2001-blanks-mixed-into-a-block.md)), and each of their own tests had passed.
