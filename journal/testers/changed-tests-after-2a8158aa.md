# The tests that changed from `2a8158aa` to `218ef112`

I am the reviewer, a model, and wrote none of these changes. I read what was changed or deleted under `tests` and `benchmarks/tests`. A script left out the hunks under `tests/unit` that only rename a class or wrap a text in `Leg`.
A verdict comes from reading unless it names a run. I did not run the whole suite, and nobody has checked my own two edits.

No fault test that was there before has another seed, or a wider limit in seconds or bytes. Those that were deleted, strike at another moment or judge more mildly are below.

## Restored

| Test | What was lost | Now |
|---|---|---|
| `test_a_simulation_that_outlives_its_cluster_is_not_taken_for_a_rollback` | It resumed under a new name, to avoid the restored recipe. But the manual's own example resumes under the old one. | It does both, and checks the value. The product was right, also when the restored recipe had taken steps first. It passed ten times in a row on two cores. |

## Looser, or at another moment

| Test | Change | Verdict |
|---|---|---|
| `test_a_worker_that_has_lately_been_busy_gets_longer_to_answer` | Deleted with its mechanism. | **Not the same story.** A worker that was busy and then pauses for 3 s now loses its work, which costs time and no data. A worker that *is* busy is tested harder than before. The new rule has a price of its own, which is bug 7160. |
| `test_new_workers_start_empty_only_once_the_silent_ones_are_given_up` | It pauses the ranks. | The promise has changed on purpose, and `UPGRADING.md` says so. Three new tests and the model guard its edges. |
| `test_close_leaves_no_step_undelivered_though_the_scheduler_died_during_a_vote` | The scheduler dies at the next new offer, and not at the first after none. | As strict. Its expected failure is strict and still fails, so the kill still hits a vote. |
| `test_empty_steps_cost_no_copies_unless_somebody_waits` | The rank asks for its verdicts. | The claim about copies is the same. The old test did show something true: a receipt can stay `pending` for seconds. The ranks' tester has cured that for a solver that polls (7080). |
| The generator's judge, `_ends_gap` and `_unknown_steps` | A lag may warm up after a replacement's gap, and a gap may list skipped steps whose state is gone. | Looser, and narrowly so. The manual was changed to match the second. Neither excuses a wrong value or a hidden gap. I ran the planted bugs `no-lags`, `no-gaps`, `short-gaps`, `no-checkpoints` and `6002`, and all are still found. |
| `last_copies.py` | It accepts a forfeit whose coordinators are all dead. | Right. It asks the world who is dead, and a new test plants a needless forfeit. |
| The checker's `Stopwatch` | It keeps the GIL while it reads the wait for a core. | It excuses more than before, but still only time that the kernel says the caller spent waiting for a core, less its own other threads' time. The limit is the same. |
| `test_replacement.py`, which is new: the wait for the ranks to catch up | The next cluster is killed later. | It leaves out a second loss of a whole cluster while ranks still hand in steps. Those stay `pending`, which breaks no promise. **Nothing tests that story now.** |
| The same file: the wait for "Saved the states" | The recorder is killed later. | The manual promises rows only from that line on. I ran the old wait twice, with the kill within milliseconds of the save. Both passed, and in the one whose rows I read, the unwritten ones were `missed`. I did not see the failure that led to the change. |
| `test_a_job_between_two_legs_keeps_retiring_workers_until_its_run_ends` | It waits for step 3 before it shuts its gate. | As strict. The gate is meant for the next leg's compile, and no assertion went. |
| `test_parents.py` | It allows six legs in place of five. | No fault test. A new one bounds the legs at 30 of 120, and compares every restart's parent. |
| `test_startup.py`, `test_strangers.py` | They pass over a translator. | It inherits the ignored signals, and an executor compiles by itself if the translator dies. |
| `test_sizing.py` | The expected failure of 6761 is deleted. | Its real story is seed 5 of `test_least_memory.py`, which is now strict. I ran that once, and it passed. |

## As strict, or stricter

- The leadership model is the old one unless `replaces` is set. With that it has two planted errors of its own.
- The simulator's world keeps a paused store's clock, sends excuses only for a worker that a test marks as busy, and loses them at cuts as it loses pulses.
- The deleted known cases of 5632 and 5635 both pass on real processes, in one run each. That of 6019 became a test with more of the policy.
- The engine's tests of errors pass `OnError=raise`, and the new default has a file of its own.
- The test of a replacement's alerts no longer runs the command, which other tests do.
- The expected failures of 521 (in part), 3528, 4533, 5301, 6022, 6240 and 6722 are plain tests.
- The bounds in `test_grants.py` have not changed, and it has a new expected failure (7230). I ran a draft of the patch, with 192 KiB on top of each budget, on that file's model. It passed, but at 1 MB/s it queued 540 to 700 ms where today's code queues 131. No test there has so slow a link.

## The generator

Seed 43 at `c9ddd965` was real, and a relative of it was still there: [7200](../bugs/7200-late-alert-skips-accepted-steps.md).
With its fix, 122 fresh seeds from 200200 on passed, and so did the slow tests of the generator (without the other planted bugs), of offers, of campaigns and of redistribution. Eight minutes of seeds from 200000 had shown nothing before it.

## A later reading, up to `30720a65`

Another model read the rest. Two searches for planted bugs try the same seeds in another order, and are as strict.
The restored campaign test checks more than it did, but no longer submits under the old name while the restored recipe is starting. That race has no test.

After that, the lead swapped two lines of `test_blocks_are_captured_through_a_fault...`, which asked for a capture before the accepted steps were analysed.
In 24 of 24 probes the capture was missing then, with only one or two steps published, and was there once all were.

## Three tests made strict again

The release tester, a model, did this. Nobody has checked these edits.

| Test | What was lost | Now |
|---|---|---|
| The generator's judge, `_is_joining` | It also excused an incumbent that had started, and had no results. | Each put notes which jobs have a first step in its run. The excuse needs every earlier version to have none. A new test gives the judge one record with and one without such a start. |
| `test_a_late_recipe_has_a_row_for_each_step` | It waited for the offer, and so never put a step between `running` and that offer. | The wait is gone. It had hidden [7410](../bugs/7410-a-running-recipe-begins-with-a-skip.md), which is fixed. A simulated test forces that moment. |
| The campaign test of a simulation that outlives its cluster | It no longer submitted under the old name while the restored recipe was starting. | `test_a_submit_resumes_while_the_restored_recipe_of_its_name_is_starting` holds the restored recipe in its compile until the scheduler has taken the submit. It does so with the same recipe and with an edited one, and checks the note and all four states. The product was right. |
