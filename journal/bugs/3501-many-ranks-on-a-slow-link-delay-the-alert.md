# 3501: Many ranks on a slow link delay the alert

State: fixed. Harm: promise. Found by the runs on separate machines.

## How it showed

4,096 ranks, 256 on each machine, offered a job 2.8 times what it got through links of 46 to 386 MB/s. With no fault, an alert of a higher priority took a median of 4.3 s and at worst 12.5 s.
It skipped the last 2 of 40 steps, after an epoch had ended because some ranks did not reach their primary. Every answer was right.
The same bytes from 16 ranks a machine left the alert at 0.07 s, and at worst 0.51 s.

## Cause

Probably the floor of each rank's TCP window, in `limit_window`. Hundreds of floors together overfill a slow link's queue, in which summaries and heartbeats then wait or are dropped.
[rack-loss.md](../rack-loss.md#it-goes-with-the-number-of-links) has the evidence. The floors account for tenths of a second. The whole seconds were not traced.

## Fix

Workers [grant the bytes](../grants.md) that their ranks may send. The whole seconds were [6020](6020-flooded-link-causes-a-failover.md).

## Test

`test_all_ranks_together_queue_only_a_moment_of_a_slow_link_and_keep_it_full` in `tests/unit/worker/test_grants.py` has replaced the expected failure that added up the windows.
