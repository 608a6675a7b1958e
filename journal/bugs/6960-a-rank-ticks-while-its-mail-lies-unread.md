# 6960: A rank ticks while its mail lies unread

State: fixed. Harm: stops. Found by the lead, on a machine with a load over 100.

## How it showed

In `tests.promises.traffic`, 512 bridges share one process. A step was `accepted`, had no result after 60 s, and the cluster stayed `recovering` without a fault.
With eight busy processes on the same two cores it came at the first try: 24 epochs ended in two minutes, before any step, because some ranks did not reach their primary or went back to it.

The step was delayed and not lost. The status of the failed run shows it committed in both jobs. Its reader shared the ranks' event loop. In our runs such a client gave up each question after 1.5 s of the clock, before its handshake was over.

## Cause

The native thread lists the links that have mail, newest first, and Python took 16 of them in each turn of its loop. Every rank's tick ran in that turn, though.
Once turns took longer than a tick, some links' mail was never read. A traced rank had its assignment waiting for 25 s, and meanwhile complained of its primary. Each move woke all ranks again.

## Fix

A turn takes all the mail there is, and a rest does not end for a heartbeat that lies in it. A client counts its patience in checks by its loop, as links do. Complaints also pass through the primary now: see [the design](../excuses.md).

## Test

`test_links.py::test_one_turn_of_the_loop_reads_the_mail_of_every_link`, and `test_rank.py::test_a_rest_goes_on_if_the_overdue_heartbeat_is_in_the_mail`. Only the loaded runs have checked the client's patience.

## Cost

None was measured. Such a process is still slow: beside those eight busy ones, the test passed in 131 s, and only its kill ended an epoch.

## What did not work

Nothing else was tried.
