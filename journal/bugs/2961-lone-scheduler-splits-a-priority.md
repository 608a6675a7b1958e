# 2961: Without stand-ins, one cut makes an analysis skip accepted steps

State: fixed. Harm: promise. Found in the simulator by [the review of changed tests](../changed-fault-tests.md#since-060-who-serves-stragglers-and-joining). Bug 4505 completed the fix.

## How it showed

The scheduler's machine was cut off from the five others for 45 s, while the ranks reached them all. No stand-in could lead.
An analysis whose state lay on the others was suspended, and skipped steps that its equal used and the ranks had as `accepted`. That breaks promises 1 and 3 under a single fault. No value was wrong.

## Cause

[A minority goes on after 16 s](../silent-holders.md), since a stand-in among a living majority would have led by then. If the workers cannot write beside the contact file, none does.
The scheduler then took its own cut for the loss of five machines. The same story keeps every promise with stand-ins.

## Fix

No analysis is suspended while a single fault may explain the silence (`may_be_cut_off` in `scheduler/leadership/sides.py`).
That is so if the scheduler hears one failure group only, and no awaited worker had a stand-in that could write the log.
Each stand-in tells its worker if it can, and the worker tells the scheduler. Having a stand-in's address would prove nothing, since every real worker has one.

At first a stand-in said so only in its first tick. That passed in the simulator, but a real one ticks before its link exists. It now says so with every heartbeat.

Two options were rejected on paper. The ranks could say that they still hear the others, but a rank lets go of its old holders, so that needs new links.
Or a last machine could never suspend, which would cost promise 8 in clusters with stand-ins too.

## Cost

If a cluster without stand-ins really loses all machines but one, the equals of a waiting analysis skip steps once its window is full, and the next run waits.
That lasts until the lost machines refuse a connection or are given up, or a worker joins on a second machine. The same holds for a scheduler that started after the loss, since it has not heard of their stand-ins.
A stand-in checks only as it starts whether it can write.

## Test

`test_equals_get_the_same_steps_while_the_schedulers_machine_reaches_only_the_ranks` in `tests/simulated/recovery/test_lost_workers.py` passes with and without stand-ins. The test before it shows the cost.
`test_a_last_machine_goes_on_if_the_silent_ones_had_stand_ins_that_could_lead` in `tests/promises/short/test_silence.py` shows that real stand-ins are heard of.
