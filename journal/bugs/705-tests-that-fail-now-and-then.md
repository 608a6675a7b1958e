# 705: Tests that fail by chance

State: partly fixed. Harm: promise. Found by CI, by the developers of 0.5.0, and by the lead.

## How it showed

`test_a_job_that_is_behind_and_not_lower_is_named_for_the_skips[equal]` in `tests/promises/short/test_sharing.py` failed CI once for 0.5.0.
With nine tests at a time on 3 cores, the real-process tests of the scheduler's traffic and of 64 ranks fail. See [the earlier account](../steady-tests.md).

Then CI refused this round's first hand-in, for a test of the dashboard that had passed in a fresh clone. So the suite was run again and again at loads of 40 to 110 on 32 cores, and its real-process tests with random sleeps of 0.1 to 0.45 s in `Shell.flush`.

## Cause

| The test | Why it failed | What was done |
|---|---|---|
| The dashboard's new token | It raced the scheduler for the contact file. | It follows the operator's real steps ([403](403-dashboard-keeps-revoked-token.md)). |
| A refused job leaves no files open | The product kept them. | [1311](1311-ended-executors-keep-pipes.md) |
| A failing exit names the first rank | It interrupted the other rank, which might not have put the step yet. | It waits for that put. |
| A forked child keeps no link open | It waited for a child of C's `fork` to exit. If another thread had just asked for the GIL, the child waits for ever to hand it over: 141 of 200 did in a trial with a short switch interval. | It kills the child. |
| A plan that promises too much is caught | It searched for 130 s, and timed out at a load of about 100. | It begins at a seed that shows the planted bug. |
| A default `put` waits briefly | After one late step, `put` waits again only after four prompt ones in a row. A third of a busy core never gave those, in three runs. | Each try gets a fresh predictor, so one round trip of under 10 ms is enough, as it was for the first `put`. It then passed all three. |
| The scheduler's traffic | Starved ranks fell behind, while heartbeats go by the clock. So a step seemed to cost 10 messages where it costs 6. | It counts the first of up to five stretches in which the ranks keep their pace. The limit is unchanged. That is meant for a passing overload, and was not shown to help under a lasting one. |

## Fix

Those in the table. After them, all 494 real-process tests passed once with the sleeps, at loads of up to 120. The failure of 0.5.0 never came again, not even in 14 runs on a third of a busy core, so its cause is still unknown.

**What remains.** Two tests need more than half of one busy core for their whole cluster. That of the traffic, with 128 ranks, failed one of three runs there. That of 64 ranks failed its one.
The Slurm test of a requeued link failed once at a load of up to 100, in a run whose log has three stalls of 8 s or more. The ranks' last line did not come within Slurm's 20 s, where it takes 3 s. Three reruns passed.

## Test

None is marked. The bug is in the tests' steadiness.

## What did not work

The first patch slept in each shell by itself. Some tests run 64 bridges on one event loop, which then slept all the time, and 11 tests failed for that alone. The sleeps have to be counted for the whole process.

The test of 64 ranks gives its 200 steps a minute. With a minute for every ten steps it got further, and then five puts overran their bound by more than their own wait for the core.
They probably waited for the GIL, whose holder had no core. Excusing that would hide real overruns, so the test is unchanged.

## Since ranks join through workers

`test_an_old_copy_of_a_contact_file_ends_nothing_and_is_replaced` failed twice in about 30 runs, at a load average near 60 on 32 cores. Neither traceback was kept, and 18 runs on a crowded core all passed.
Sleeps at each point of the test then showed a race in it. It woke the scheduler and its stand-ins together. If the stand-ins get a second's start, one takes over, and the file ends up with the
same scheduler's address but is no longer the same. The stand-ins now stay paused until the scheduler has mended the file. That this caused the two failures is likely, but not proved.

`test_64_ranks_on_4_workers_get_200_steps_right` failed once at that load, on a first `put` of 0.39 s. Its bridges share processes, as in [2584](2584-put-overruns-among-many-bridges.md).

## Many seeds in one test

A batch of 25 of the simulator's seeds took 33 to 95 s in the quickest run of the suite, and one reached pytest's 300 s at a load of over 100. Each seed now has a test of its own.
All but the first few of each range are marked `slow`, so CI runs the same seeds as before, and a plain `pytest` far fewer.

Two kinds of test still run several seeds. The test of kept blobs bounds a ratio over ten seeds together. A search for a planted bug stops at the first seed that shows it,
and any change of the code may move that seed. The longest took 60 s when it was last run and 163 s before, and it too has once reached the timeout. That can happen again.
Before 0.7.0, each of the twelve searches ended within eight seeds, and the longest two took 33 CPU seconds, so none was changed.

## A step that stays pending in a new cluster

`test_a_rollback_counts_though_its_first_cluster_is_replaced_before_it_is_noted` failed once in a full run, and once in six runs beside it. In the second, the first put after the cluster's replacement ended as `pending` within seconds.
Forty more runs with tracing all passed. We guessed that `wait_for_analysis` had believed the dead cluster's admission, but in each traced run the rank had already joined the new one. A script later showed that the guess was right, and [3461](3461-ready-for-a-lost-cluster.md) has the fix.

For 0.7.0, the default tests ran once in 16 parts side by side, each on two cores. Two failed, because a `put` overran its bound by 6 and 37 ms beyond its wait for a core.
Those puts began within 20 ms of each other, in two clusters on the same two cores, so the machine probably stalled. That was not shown.

## A sampler without samples

`test_a_recipe_that_takes_much_memory_to_compile` once failed since 98.7% of its time were gaps. By reading, the sampler had picked a copy of the arena's descriptor that the worker closes once an executor has started. It now opens the file itself.

## The long checks at `218ef112`

`python -m tests.promises` kept 30 of its 31 checks, at a load of up to 286 on 32 cores. `endings --seed 245690` failed in one of its 31 runs, in which two puts took 0.210 and 0.343 s against the bound of 0.2.
Nothing was lost or wrong. Other puts of that run took the 0.15 s of a put that waits for its verdict, and the checker measured only 0 and 25 ms of these two without a core.
That fits [a put whose bridge's thread holds the GIL without a core](7161-the-stopwatch-misses-a-wait-for-a-core.md), and a later trace showed that wait on a crowded core: [7320](7320-a-waiting-put-needs-the-gil-back.md). The failed run itself did not repeat.

## After the refused hand-in of `3622ce58`

[A plug-in](../testers/unsteady.py) delays the product's flushes, renames, polls and starts at random, and the lines of the tests themselves. Plain runs of 228 new and nearby tests found nothing.

| The test | Why it failed | What was done |
|---|---|---|
| A steering value that was given up (`test_late_requests.py`) | It cut only the client's open links. The event loop counts whole milliseconds, so a patience of 1 s could end just before the timeout of 1 s. The client then asked again on a new link, and the call succeeded: 4 times in 40 on busy cores. | New links are cut too during that call. None of 40 calls succeeded, and the test still fails without the fix of 6280. |
| Replaced clusters leave no checkpoints, and two tests of `test_sigterm.py` with the same loop | They took the first skipped step for the end of a retiring cluster's offers. If one offer came late, later steps were still admitted, and the recorder rightly waited for them. One trace had step 78 skipped, and 79 to 87 admitted. | They put until the scheduler has promised no further step. |
| The first of those | It took the maximum of the saved steps before any was saved. | It waits for the step to be among them. |
| A copy of a pool's folder | By reading, a draft could vanish during the copy. None did in 3,000 copies. | Drafts are left out. |
| A lower job that waits for its directory | By reading, the home writes its remark only after it has opened the cluster. | It waits for the remark. |

The mended tests then passed ten times each with the product's delays.

Repeating the tests that came with the speed work found three more.

- The test of dropped results after a crash read a large result that the last worker may drop first, and failed one run in ten. That step's results are now small, all fourteen are read, and a large step follows.
- A save right after a run's end missed a reversal of the clock, in five runs of ten. That was the product's fault (8013), and after `72787018` all of 80 runs passed.
- A worker passed its memory limit: [9940](9940-granted-copies-pass-the-memory-limit.md).

`test_the_scheduler_is_paused_then_restarted` failed once with four clusters on four cores. A put took 0.316 s, of which 0.112 s were without a core. That was not chased.

## The long checks at `5716e7cc`

Sixteen of the 31 ran side by side with fresh seeds, at a load of up to 123 on 32 cores, and fifteen kept every promise. The others were not run.
`campaign --seed 720760 --seconds 400` ended on a refused peek, a few seconds into a restart: no running job carried the state of its time average. Nothing was lost or wrong until then.
The check peeks once a step is accepted, and a higher job alone can bring that about. So the lower job that lends the state was probably still starting, which a peek waits out only after a redistribution. That is from reading, and is not proved.

The search for a planted bug in `test_the_seeds_catch_a_scheduler_that_does_not_wait_for_silent_workers` reached pytest's 300 s once, because its first seed no longer showed the bug. It now begins at one that does, and has time for all 400.

## After the refused hand-in of `ceb5a862`

`test_a_recipe_without_a_directory_starts_afresh_says_so_and_gives_way_to_a_submit` waited in vain for the last step that any rank held to be accepted by the new cluster.
The same story failed in 2 of 45 runs on busy cores. Both times rank 0 held two steps more than rank 1, which had skipped them, so the new cluster rightly skipped them too. Each rank promises steps ahead by itself.
The test now demands that the last step which both ranks hold is accepted, and that any later one ends as `skipped`. Its wait for ten skipped steps looked at rank 0 alone, and now looks at both.

With rank 1's promises ahead switched off, the ranks differ far more often. The old test then failed in 2 of 6 runs, and one of those failures was the product's: [11500](11500-a-new-cluster-counts-accepted-steps-as-skipped.md).

The new test of 11001 then failed the first whole run. It killed the recorder once the store existed, which can be before the first row is in it, and the firing was rightly told again. It now waits for both rows.
