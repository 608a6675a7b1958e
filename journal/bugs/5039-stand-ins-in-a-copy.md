# 5039: Stand-ins that have only a copy of the folder still count, so one cut loses accepted steps (relative of 4505)

State: fixed. Harm: lost. Found by the tester `core`, a model.

## How it showed

Three of four machines had a copy of the contact file's folder under the same path, as after `scp -r` to a local disk. The scheduler's machine was then cut off from them for 50 s, while the rank reached all. Two of four equal sums left out 169 and, in a second run, 170 of 298 accepted steps. That is against B1 and G3; guarantees.md says that without a shared folder the cluster waits. It showed in 2 of 2 runs. The control, where the same copy is read-only, loses none.

## Cause

`WorkersStandIn.wants_to_lead` rightly never claims in a log that lacks its worker's epoch. But `could_lead` in `watch` asks only whether it can write, so it keeps telling its worker that it is able (scheduler/leadership/stand_in.py). `may_be_cut_off` then takes the lack of a takeover for proof of several faults, and analyses are suspended.

## Fix

A stand-in's heartbeat names the latest epoch of its log, and counts only if that is no earlier than its worker's.

## Test

`test_stand_ins_that_read_only_a_copy_of_the_log_do_not_count` in `tests/simulated/recovery/test_half_faults.py`.

## Cost

One new message, `CouldLead`, in place of a plain heartbeat.
