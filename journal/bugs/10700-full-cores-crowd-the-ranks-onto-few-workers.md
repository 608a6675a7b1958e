# 10700: On full cores, the ranks crowd onto ever fewer workers

State: partly fixed. Harm: stops. Found by the lead, a model, with 16,384 ranks on separate machines. Two fixes of this round caused the part that is cured, so no release had it.

## How it showed

256 workers had 3/8 of a core each, and the hosts took up to 55% of one machine's time. A rack retired and joined again, a link was slow, a machine was cut off, and the scheduler was killed.
Workers lost their work 392 times, and in the end 207 had no ranks. The busiest of the rest had over 500, where 64 is even. One alert was 128 s late, and 16 of 58 steps were skipped. No accepted step was lost.
[The runs](../full-width.md#with-16384-ranks) have the table.

## Cause

- The second rule of [7461](7461-a-starved-machine-is-excused-as-it-returns.md) benched every late worker on a machine at either end of a silence. That made 163 of the 392 cases.
- [A worker that was benched with long round trips](../batches.md) returned without ranks, to test its link first. Full cores lengthen round trips too. The test needs a settled epoch, and none came.

So each epoch left the others more ranks, which made them late in turn.

## Fix

The second rule of 7461 is undone, and kept as [a patch](../benching-the-starved.patch). A link is blamed only while no other machine is slow or without ranks.
On the same machines, at most eight workers then had no ranks, and the alert got all steps within 7.2 s. We changed both rules at once, so we do not know what each gains alone.

At this load a fault still costs up to six epochs and one sound machine's work, which is what stays open. The source before this round's batches did worse on those machines, with alerts 109 s late.

## Test

`test_only_a_machine_that_alone_is_slow_returns_without_ranks`, in `tests/simulated/recovery/test_batches.py`. What stays open has no expected failure, since work costs no time in the simulator, and the load needs 148 cores.

## Cost

If several machines' links are slow at once, as behind one rack's uplink, they return with their ranks, and can be benched again with ever longer holds. We did not measure that.
A starved machine can again hold up the results for longer, as 7461 says.

## What did not work

We also took out 7461's first rule, which judges lateness during repairs ([the patch](../no-lateness-in-repairs.patch)). That gained nothing: the latest alert took 15.6 s.
