# 1045: Retired workers do not wait for the next scheduler

State: partly fixed. Harm: lost. Found by the tester of the copies' fixes.

## How it showed

Between runs, two workers got SIGTERM in favour of a new one. In two cases they left with a recipe's only state, as in 0.5.0:

- The operator restarted the scheduler, and the new worker was paused meanwhile. The old ones exited with code 1.
- The scheduler crashed just before the new worker started. The old ones exited with code 0.

## Cause

Both look like the stop of a whole cluster, which must be quick ([107](107-sigterm-cut-short.md)). In the first, the scheduler has ended and no peer answers, as in a batch job that has lost a node.
In the second, every worker that the old ones know of is leaving.

## Fix

For the first: a silent peer is abandoned only if the scheduler had stopped counting on it, or was changing the epoch when it ended (`worker/cluster/departure.py`).

For the second: a new worker that finds no scheduler leaves a note beside the contact file, and removes it once it is placed (`worker/cluster/notes.py`).
A leaving worker without a scheduler looks for notes for 3 s, and asks their writers as it asks its peers. The next scheduler lets nobody leave with the only copies in its first 3 s, in which the new worker finds it.

The tester of that fix lost the state if the old workers were given `tcp://`, or the new one a copy of the contact file. Notes now also go beside the file that the scheduler wrote.
A copy names that file, and the scheduler tells its workers of it in each `Seal`. Both cases pass, as does `test_workers_wait_for_a_new_one_that_was_given_the_cluster_in_another_way`.

**What remains** are two forms that the old workers cannot tell from the stop of a whole cluster:

- The new worker was given `tcp://`, or cannot write to the contact file's folder. It then shares nothing with the old ones but the address of a dead process, so they see exactly what they would if it had never started.
  The same holds if the old workers cannot read that folder.
- The taker fell silent, the scheduler missed it and then ended, and the silence lasts for 10 s more. A batch job that has lost a node, and stops, gives the same events in the same order.
  Only the future differs. This form takes two faults, and the old workers say what they did, and exit with code 1.

Waiting in either would hang every script that stops a cluster that way, until the job's time limit. A second developer tried both in the simulator.
With workers that never leave without a scheduler, the test of the first form passed, and `test_a_whole_cluster_stops_quickly` failed. With workers that never abandon a silent peer, `test_it_stops_without_a_machine_that_was_lost` failed.
In each pair of stories the old workers get the same events, so no rule passes both.

One corner of the first form could be mended, and was not. A new worker on the same machine as an old one could leave its note in the temporary folder.
The old workers on other machines would have to hear of it too, and the note would need a name that tells clusters apart without giving away anything about the token.

## Test

`test_it_waits_for_a_taker_that_is_paused_while_the_scheduler_restarts` and the test after it in `tests/simulated/recovery/test_leaving.py`, and
`test_workers_wait_for_a_new_one_that_no_scheduler_has_seen` in `tests/cluster/worker/test_leaving.py`. Both of the tester's cases pass.
`test_it_waits_for_a_new_worker_that_has_started_while_the_scheduler_is_away` has a worker that leaves no note, and is expected to fail.

## Cost

If a machine falls silent just as the whole cluster is stopped, before the scheduler has missed it, the other workers wait for a second signal.
Workers whose scheduler ended long ago now take 3 s to stop. A new worker that is killed while it waits leaves its note behind.

## What did not work

The first attempt found no rule for the second case, because it looked only at what comes over the network.

With the notes alone, 3 of 10 runs of the real test still lost the data on a busy machine. A worker noticed only on its next tick that a scheduler was back.
A placement that came before that tick made it forget the new worker, and it left. It now notices with the first message.

Waiting whenever the scheduler has crashed, and not been stopped, was not built. It would hang a script that cleans up after that crash, and still lose the state during a planned restart.
