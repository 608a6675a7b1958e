# 128: A failover is sometimes four steps late for a solver that holds the GIL

State: partly fixed. Harm: stops. Found by the developers of 0.5.0.

## How it showed

Results stopped for 98 s in one of five runs on a busy machine. See [the earlier account](../gil-failover.md).
It can be brought about: kill the primary, and pause the other workers during the rank's next two puts. Results then came back with the fourth or fifth put, though the third found the workers prompt.

## Cause

A put waits for a holder only within two ticks of the dial. Once a handshake had outlasted that, each later put returned after about 2 ms, so each remaining round trip took a step.

With steps of over 20 s the holder gives such a handshake up. The rank took that for a holder that does not answer, and did not dial again until its next put.

The run of 98 s left no trace, so it is not proved that these were its causes.

## Fix

A put also waits for a handshake that has moved on since the last put, and for the answer on a link that has just opened. A holder that hangs up on a handshake from an earlier put is dialled again at once.

| Steps | Puts until results came back, before | After |
|---|---|---|
| 1 s | 4, 5, 5, 5, 5 | 3 in five runs of five |
| 22 s | 3, 3, 4 | 3 in six runs of six |

Such a rank also sends a new primary its pending pieces without first asking, which saves the last round trip.
In the simulator, whose puts wait only 20 ms, results came a step late for 4 of 120 seeds, against 7 before. With the 150 ms of a real put, none was late.

What remains: each put in which the workers are too slow to answer costs a step. The thread runs only inside `put`, which may wait for three quarters of `put_timeout`.
If every answer takes longer than that and steps take over 20 s, no handshake ends. With answers 200 ms late, results had not come back after eight puts.
Curing that would take the handshake and the routes in C.

## Test

The three tests that use `dial_slowly` in `tests/unit/bridge/test_rank.py`, and `test_a_handshake_that_is_given_up_between_two_puts_is_no_sign_of_a_silent_holder`.
For what remains, `test_results_resume_with_the_next_put_though_it_ends_before_the_holders_answer` in `tests/simulated/recovery/test_silence.py` is expected to fail.

## Cost

In a slow failover, more puts may wait for up to three quarters of `put_timeout`: four where there were two, with answers 200 ms late. A put whose thread was not starved does not reach this code.

## What did not work

Five runs of the case side by side, at a load of about 35 on 32 cores, never showed it.
Waiting only if the holder was heard since this put began missed two runs of five. The thread can get the GIL, and read, just before the solver calls `put`.
Dialling again after a closed handshake did nothing at first, since a real connection reports every failed handshake as an unknown ending.
