# Which outputs of a code are steps?

The guessing of the beat below is superseded by [The engine is told its beat](engine-beat.md).

A restart must number its steps as the run before would have. Its ranks know only their own iterations, and must agree without a cluster.
The first engine rounded every iteration up to a multiple of `Interval`, and raised if that did not give the next step. But WarpX adds an output wherever it stops or is told to write a checkpoint.
That caused bugs 4701, 4702 and 4718.

## Options

Only the last was built.

| Option | Why, or why not |
|---|---|
| The step is the iteration | No two outputs would meet. But `x[::2]` would change its meaning, and no stored campaign could go on. |
| Count the outputs, and ask the cluster where a restart is | The ranks put steps before any recipe has read its directory, and also without a cluster. |
| Leave out every irregular output | A run's last output is often the one that its analyst wants most. |
| Put an irregular output at once, as the next step | It may not be the last. After a signal for a checkpoint WarpX goes on, and the next regular output needs that number. |
| **Only regular outputs are steps. An irregular one is held, and put only if the run ends with it** | Its step is the one that a restart begins with, so the restart replaces it. The campaign is then that of a run which never stopped. |

## The rules

They are in `native/engine/iterations.py` and `Feed.put`.

- An output is regular if it is a whole number of intervals after the last regular one, or after the last output of all. Its number is the one that it had before, so stored campaigns go on. In the second case that last output began the beat, and is put too if its number is free (5142). Up to four irregular outputs are held, and an output exactly one interval after any of them is regular too (5507).
- The step before an irregular output is marked as a checkpoint. So is a step whose interval holds one of `CheckpointInterval`. Timestamps could already name earlier checkpoints, for the sake of skipped steps.
- If a run's first iteration is no multiple of `Interval`, it may begin a beat of its own, as with `35::10`, or be the repeated last output of the run before. It is held until two outputs are multiples, or another beat leads those by two (5143). The bridge was at first opened only then, which could be at the program's exit. On Python 3.12.1, which starts no threads there, no run then formed. Opening the bridge at once was not enough either: it must also wait for its run then.
- A pause in the outputs must use up numbers. The ranks have voted for those steps, so giving them up would make them `lost`. The engine redistributes to the same blocks instead, which voids the votes, and the steps are `skipped`.

## On WarpX

`benchmarks/engine/restarts.py` runs conda-forge's WarpX 26.10, on one rank, as seven batch jobs under `--keep`. Outputs are 10 iterations apart, and checkpoints 25.
The jobs stop between outputs, at an output and by SIGUSR1, write checkpoints on SIGUSR2, and roll back to 75 and to 100.
The recording and a running sum held each of WarpX's 51 regular files once. That was so in one run each with the defaults, with `warpx.write_diagnostics_on_restart=1`, and with that and the variable-based encoding.

## What is left

- Two outputs alone cannot always tell the beat. A run with only 95 and 100 looks like one with 35 and a stop at 40, so 95 takes the place of 100. Nor can a run with one irregular output tell a beat that is off the multiples. If such a run begins with an irregular output, it may be numbered one step early. That costs a step only if the step before was a checkpoint too.
- The mark for a checkpoint out of turn reaches the cluster with the next step. If the whole batch job is killed before that, its state is not saved.
- The engine drops unread values as they are put, before it knows the iteration. After a pause the output may turn out to be a step that reads them, as with `x[::2]`. That step is given up, and was never accepted.

## Rows and their global shape

No rank can tell whether the ranks together have put each row of a global column once (4707, 4708), and the engine has no communicator.
A hidden array of each rank's spans would have shown among the run's arrays. A check in the progress reports would have come after the result.
So each part of a tile carries a tally of fixed size (`protocol/arrays/row_tallies.py`), and the tree of every statistic adds those up. The step fails for the analyses that read the rows, before any state takes it in.
