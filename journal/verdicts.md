# Who gets a step, and what its rank is told

## Problem

With no fault at all, 0.4.0 could tell ranks `accepted` for 27 steps that nobody used, and have a new alert skip 8 steps
that its equal got. Three places each had their own idea of whether a lane gets a step.

| Place | Its mistake |
|---|---|
| The credit windows | A job that was still loading counted as a recipient. So a step was offered for its sake and withheld from the slow job, and was past by the time that the new job started. |
| A new job's verdicts | It guessed from `withheld` which steps its equals had been refused. That list also names replaced and suspended lanes, and a replaced lane was recognised by its track, which goes when the job ends. |
| The leases | They alone knew the step from which the ranks cut for a recipe. |

## Options

| Option | Outcome |
|---|---|
| Leave a loading job out of the windows altogether | Not built. It takes the promised steps when it starts, so it would overrun its window and the memory. |
| Withdraw an offer when its only recipient fails to start | Not built. Ranks may have voted, and an admitted step cannot be taken back. |
| Mend the guess, by leaving out lanes that have ended | Not built. A lane that was suspended and has resumed would still pass for an overload. |
| **One predicate, and record the refusal itself** (`c1c9b34`) | `Ledger.gives` decides offers and leases. A loading lane takes credits, but no step is offered for its sake alone. `Ledger.refused` has the highest priority that had no room for a step, and a new job compares its own with that. |

## A slow recipe and the first step

The first step used to wait up to 30 s for every recipe. Now offers wait only for recipes at or above the highest job that has
started. That alone would make it chance whether a campaign's main recipe gets step 0 beside its alert, since both are compiled at
once. So `wait_for_analysis`, and nothing else, waits 2 s more. The 2 s are a guess, and not tuned.

## `wants` and waiting

A no from `wants` kept the rank from voting for the step that it then waited for. Our first cure dropped every such answer, and
broke a loop that asks, waits and puts: `put` then demanded an array that no job read. Now the bridge asks again for the caller
once the step is admitted, so only an array that has really become wanted is demanded (`3180d53`).

## What the simulator finds

The old seeds read one job, so they could not see any of this. Seeds from 2,000,000 on (`tests/simulated/crowds.py`) read every job.
They draw slow loading, replacing, hanging, priorities, and the least memory that `submit` accepts, found by submitting until it does.

| Code | Seeds | Failed |
|---|---|---|
| 0.4.0 (`cf99cc8`) | 300 | 27. In 15 the verdicts disagree, such as 2000031 (a higher job loads) and 2000030 (a replace). In 12 results stop for good, such as 2000009 (a worker is lost). |
| The first cure, with the [lean budget](lean-budget.md) | 500 | 2 |
| The final code (`21af1d7`) | 600 | 0 |

For 0.4.0 the simulated rank's call of `redial` was taken out, since that version has none. At first every seed had the old seeds'
uneven blocks. One large block then set the reserve whatever the number of workers, so a loss changed nothing. Most seeds now have even blocks.

Both late failures were real. In 2000041 a step was offered after its two neighbours, and was given their merged reason in place of
its own. 2000067 was a deadlock of the lean budget.
