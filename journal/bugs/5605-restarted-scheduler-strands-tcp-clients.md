# 5605: Restarting the scheduler after a takeover cuts off every connected `tcp://` client for good

State: fixed. Harm: stops. Found by the tester `record`, a model.

## How it showed

O1 ("Connected `tcp://` users follow"), O2. The scheduler is killed, a stand-in takes over, and a client that was given `tcp://` follows it. The operator then runs the same `tailrace scheduler` command again, as the manual's drill does. It takes over from the healthy stand-in, on another free port. The client, which has been reading all the while, never finds it: it gets 6 of 10 results, none after the next redistribution, and `steer` raises `ClusterError`, "no scheduler at" the first address. Ranks and workers that were given `tcp://` do follow.
A soak showed it first, in all its clients. The case showed it in 2 of 2 runs. The control, which starts no further scheduler, passes.

## Cause

From reading: a client learns `Placement.schedulers` only from a scheduler (`Directory._remember`, client/directory.py). The deposed stand-in stops listening, and names no successor. The workers that the client still polls know the address, and tell ranks in `Route`, but not clients.
The list also lacks a replaced scheduler that may take the lead back (scheduler/regrouping.py). So a client that was given the stand-in's address is stranded then too, with no operator. One run with a paused scheduler showed that, with the same 6 of 10 results. The case does not cover it.

## Fix

A client that reaches none of the addresses it knows asks up to three of its workers, whose answer to a probe now lists their placement's schedulers.
That does not depend on how the leader has changed, so by reading it also covers a scheduler that takes the lead back.

## Test

`test_a_client_that_was_given_an_address_finds_a_scheduler_on_a_new_port` in `tests/cluster/test_stand_ins.py`, which fails without the fix.

## Cost

A try that reaches no scheduler takes up to 0.2 s longer. A client that can reach no worker of its last placement, as behind one forwarded port, still needs the new address.
