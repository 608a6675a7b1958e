# Are the checks strict again?

A model that had written none of these changes checked them at `ceb5a862` and just after, on four cores of a busy machine. A verdict comes from reading unless it names a run. It changed no source.

## What the review of 0.8.0 found loosened, or unable to fail

| The check | Its state |
|---|---|
| `mixed/combined.py`, the unbounded excuse | It was gone. |
| The same, all steps since the last save | **Tightened.** The excuse now ends at the new cluster's first result. In one record that leaves 20 steps of 76. |
| `combined` never handed held steps in | **Mended.** Its ranks redistributed first. `combined-one-leg` has no redistribution, and demands the hand-in after a kill. |
| `mixed/judge.py`, steps at risk in all runs | **Tightened.** A step is excused only in its own run. |
| The same, what such a step may lack | It is the manual's rule for a cluster that is killed. A value must name each step that it lacks. |
| The same, NaN matches NaN | As strict. The model gives NaN only for a mean that has not begun. |
| The same, a cancelled dict | **Tightened.** Some passing dict must have a value. That it owes no step after its last is what a cancel means. |
| `mixed/simulation.py`, undelivered steps by their count | As strict. The judge names each pending step that was not at risk. |
| The clients' timeouts in `mixed` | As strict. One is the default, and the other is what the manual advises for a cluster that is replaced. |
| `checker/judge.py`, a step lost with a dead rank | Unchanged. No promise covers that step. A record cannot show whether a living rank failed on the same step too. |
| `checker/ranks.py`, the wait for a core | Unchanged. The bound on `put` needs a core, and `main_job.py` still judges by the clock alone. |
| `neighbours.py`, sums forced onto the workers | **Mended.** `slow-below-with-sums` takes the default path. The alert got 301 of 301 steps. |
| `test_strangers.py` | As strict. A process that has ended listens nowhere. |
| `test_borders.py`, 32 buffers | Unchanged. With 8 the story also skips without a replacement, in 5 of 21 seeds, so those skips are not what it tests. **But they have grown:** see below. |
| `test_jobs.py`, `charged_once` | As strict. Bug 6780 is fixed, and its test at that pace must pass. |
| `test_campaigns.py`, `snapshots.surviving` | **Restored.** |
| The generator's four excuses | Unchanged. One is the open bug 4139, which has a strict expected failure. Each of the others is bounded by one leg or one restart. It still cannot find 5121, which has three tests of its own. |
| `test_grants.py` | The queue is 66 ms, the stated cost of 7230, so 40 ms cannot return. The higher priority's margin is **tightened** from 105 to 75 ms, and it needs 71. |
| `test_takeover.py`, silent workers | It runs with ranks again, since 7540 is fixed. |
| `test_replacement.py`, a second loss during the hand-in | **Added** to `test_catching_up.py`, for a worker, the scheduler and the whole cluster. Each held at nine moments. |
| `test_pulses.py` | [The audit](0.9-auditor.md) has judged those changes. |
| `test_open_bugs.py` | A case that crashes or hangs fails. |
| The four weak expected failures | Two are cured. That of 2964 is **now strict**, since it failed with 12 seeds of 12. That of 7320 needs a thread to run in time, and stays weak. |
| The four that any exception satisfied | Each names `AssertionError`. |
| `waking` does not catch 6001 | Unchanged. The generator has that bug planted. |
| Seeds 3 and 17 of the redistributions, the promises without a record, and the old cases | Not checked. |

All 67 expected failures of the suite were run with `--runxfail`, and so were 12 that came later. Each failed where it shows its own bug, and none by running out of patience.
The cases that are marked `chance` still pass whether or not their bug shows. In five runs each, that of 4521 showed four times, so its mark is right. That of 4531 showed five times, which is too few to make it strict. The others were not run.

## The fault tests that have lost lines since 0.8.0

| The test | As strict? |
|---|---|
| `checker/judge.py`, `campaign.py`, `generator/analysts.py`, `test_redistribution.py`, `test_replacing.py` | Yes. `without_parent` removes one remark, which then excuses no lost state. |
| `model/leadership.py` | Stricter. Without `waits` it has the same verdicts. |
| `promises/__main__.py` | Yes. It runs the same commands, fewer at once, and one that does not end fails. |
| `mixed/combined.py`, `mixed/guard.py` | Stricter, and a docstring. |
| `test_late_requests.py` | Stricter. The cut covers new links too. |
| `gauges.py`, `scenario.py`, `generator/solver.py`, `test_holds.py` | Yes. They follow the product, and no assertion has changed. |
| `test_borders.py`, `test_clocks.py`, `test_recorders.py` | Stricter, by more seeds or more assertions. |
| `test_excess.py`, `test_summaries.py`, `test_evidence.py`, `test_silence.py` | Stricter. Expected failures became tests, or name their exception. |
| `test_capacity.py` | No, on purpose. A slow worker that causes no skips keeps its ranks, as the changelog says. |
| `test_machines.py`, `test_catching_up.py`, `test_fuzz.py`, `test_maintenance.py`, `test_seeds.py`, `test_stand_ins.py` | I agree with the earlier readers. |
| `test_pulses.py`, the expected failure of 7461 | It is a test that passed, and became an expected failure as its fix was undone. Its body is the same, and the bug is listed. |
| `test_takeover.py`, an old worker that answers calls | It was deleted, and still passes. The test in which no silent worker is given up covers it. **With `--lost-timeout` it differs:** see below. |
| The pool's tests of `9d97844d` | Yes. All three new tests fail with the fix taken out. |
| The pool's case `full`, in `f4c7aa1d` | No. Nothing ran it any more. **Restored** as a long check, and since then a test in `short/test_pools.py`. |
| The cases of 8505 and 10102, which [a tester](0.9-second-pool.md) found replaced by less | **Restored** in the same way, and the second stays as the long check `pool-time-limit`. All three cases failed on 0.8.0, and passed on the new source. `pool-full` and `pool-newcomer` have since become tests in `tests/promises/short/test_pools.py`. |

## Later changes by others

| The change | As strict? |
|---|---|
| `last_copies.py` counts admitted steps (11202, 11205) | Yes. The status must still say that memory is short, no size comes from the plan, and a planted plan is caught. |
| The judge's step that was lost with a dead rank (11204) | It excuses more, and rightly. An analysis of other ranks says nothing of this rank's piece. |
| `test_replacement.py`, the held steps (705) | Yes. The old test demanded a step that one rank had skipped. The new one also demands the verdicts of the later ones. |
| A bursty series has 8,000 steps for 5,000 (11300) | The bound on coverage is the same. Stops come later, which is the stated cost: by step 5,000 there are 141, and 99% of them are covered. |
| A resumed `error` may differ by a tenth (11300) | It is looser, since the old state lacks what the error now needs. Two of 24 elements differ, by at most 6%. |
| The tests of 8303, 8611 and 8619 | Yes. Each old case is now a passing test, of the right answer or of a refusal. |
| The tests of 8609, 8901 and 8009, and `slow_recipe` of the engine's waits | Yes. Each old case is now a passing test, and the recipe's old form is its default. |
| `test_seating.py` and `test_leaving.py` (10600, 10601) | Yes. The first follows the new rule over twelve cases in place of three, and the second changes only its mocks. |

## Two differences from 0.8.0

Both showed only in the simulator.

**A lower job skips more often on ranks with few buffers.** The story of `test_borders.py` has an alert above a recipe, a step every 0.1 s, and one message in a hundred that is up to 0.3 s late. These are the recipe's skips with 8 buffers, in 5,280 steps of 80 seeds.

| | Seeds 0 to 79 | Seeds 80 to 159 | Of those, "for a higher priority" |
|---|---|---|---|
| 0.8.0 | 25 | 11 | 0 |
| Now | 47 | 38 | 16 |
| Now, without `_crowds_slots` | | 22 | 0 |

That rule is the fix of [521](../bugs/521-lower-priority-holds-back-higher.md), and priorities come before skips, so it stays. The alert skipped 11 steps on 0.8.0 and 20 now. Skips come in twos and threes, so that may be chance, and was not traced.
My first guess was far worse, at most steps of 7 seeds in 21. Those seeds had also drawn tasks of 0.3 s, which is a true overload.

**`--lost-timeout` now lets a new cluster begin beside an old worker that answers its calls but cannot dial it.** In 0.8.0 the answer prevented that. Within one cluster both releases give such a worker up, and the option is the operator's consent.

## The long checks

They ran one at a time on four cores, with fresh seeds, and at times beside simulations of the lowest priority. **Each kept every promise.** The other checks were not run here.

| Check | Its `--seed` | The source | Seconds |
|---|---|---|---|
| `combined` | 394631 | `ceb5a862` | 330 |
| `scan` | 919127 | `ceb5a862` | 220 |
| `kept` | 450490 | `ceb5a862` | 504 |
| `combined` with `--leg-steps 0 --ends killed silent` | 757854 | `ceb5a862` | 260 |
| `campaign` | 94071 | Between that and `b39d8c3e` | 485 |
| `waking` | 850368 | The same | 328 |
| `combined-one-leg` | 89960 | The same | 271 |
| `late-workers` | 594167 | The same | 322 |
| `mixed-priorities` | 280786 | `b39d8c3e` | 238 |
| `endings-lists` | 545757 | `b39d8c3e` | 310 |
| `sums` | 13491 | `b39d8c3e` | 419 |
| `planned-limit` | 240067 | `b39d8c3e` | 439 |
| `pool-time-limit` | It has none. | `5eb99b6b` | 32 |
| `two-machines` | 354557 | `5eb99b6b` | 414 |
