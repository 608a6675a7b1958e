# 3181: A cut that had healed delayed the next takeover by 6 s

State: fixed. Harm: promise.

## How it showed

A machine was cut off for 7 s. Ten seconds after its return, the leader's machine lost power, and no stand-in took over until it was back. The alert was silent for 7.9 s.

## Cause

The first echo after the cut was 7 s old, and counted as a round trip. So that worker's timeouts were 6 s longer for the next 30 s.
It kept a stand-in, and told the other stand-ins that it still heard the leader for as long as its own timeout had not run out. The simulator shows both steps. The real run was not traced.

## Fix

An echo measures no queue if nothing at all was arriving while it was on its way. And a worker says that it hears the leader only if a heartbeat has come within the last second.

## Test

`test_a_cut_that_has_healed_does_not_delay_the_next_takeover` in `tests/simulated/recovery/test_stand_ins.py`.
