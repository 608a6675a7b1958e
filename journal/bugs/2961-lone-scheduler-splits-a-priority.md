# 2961: Without stand-ins, one cut makes an analysis skip accepted steps

State: open. Harm: promise. Found in the simulator by [the review of changed tests](../changed-fault-tests.md#since-060-who-serves-stragglers-and-joining).

## How it showed

The scheduler's machine was cut off from the five others for 45 s, while the ranks reached them all. No stand-in could lead.
An analysis whose state lay on the others was suspended, and skipped steps that its equal used and the ranks had as `accepted`. That breaks promises 1 and 3 under a single fault. No value was wrong.

## Cause

[A minority goes on after 16 s](../silent-holders.md), since a stand-in among a living majority would have led by then. If the workers cannot write beside the contact file, none does.
The scheduler then takes its own cut for the loss of five machines. The same story keeps every promise with stand-ins.

## Fix

None yet. The ranks could say that they still hear the others. Or a minority could wait unless the workers have shown that they can write the log, which would cost those clusters promise 8.

## Test

`test_equals_get_the_same_steps_while_the_schedulers_machine_reaches_only_the_ranks` in `tests/simulated/recovery/test_lost_workers.py` is expected to fail without stand-ins.
