# 3182: The start of a general silence evicted healthy workers

State: fixed. Harm: promise.

## How it showed

After bug 3161, the stories of `test_benching.py`, `test_silence.py` and `test_links.py` were started 0.07, 0.13, 0.25, 0.31 and 0.55 s later. One of the 495 runs failed.
All links between four workers stalled for 2.5 s, and three of the workers were evicted.

## Cause

A silence is reported after 1 s, and moves work after 1.5 s. The workers' last heartbeats lie up to 0.4 s apart, and their ticks a further 0.1 s.
So the first silence could be overdue just before the last worker had said that it was deaf too.

## Fix

A worker that misses all of several peers on other machines says so after 0.7 s. The time after which work moves is unchanged.

## Test

`test_links_that_are_too_full_for_the_heartbeats_evict_nobody` has that start moment too.
