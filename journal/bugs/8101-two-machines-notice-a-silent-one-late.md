# 8101: On two machines, a silent one takes 2 s to notice

State: open. Harm: promise. Found by the tester of the record, a model.

## How it showed

With two machines of two workers, a paused or cut machine delayed the alert by 1.6 to 2.2 s, in 9 of 9 pauses. With three machines it was 0.3 to 0.7 s. The manual says 0.4 s.

## Cause

`Pulses.watch` in `worker/cluster/pulses.py` times missing pulses by those that come from other machines, and with two there are none. This is from reading.

## Fix

None was tried. The worker's ticks could serve as the clock if no other machine's pulse can.

## Test

`tests/known/cases/two_machines_notice_late.py` is an expected failure.
