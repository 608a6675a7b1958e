# 4519: Damaging card stops all results

State: fixed. Harm: stops. Found by the tester `core`, a model.

## How it showed

One of three machines with four workers each damaged a fifth of its large packets. With pieces of 2 MB, 0 of 90 steps were analysed in 90 s. With that machine cut off, 89 were. No value was wrong.

## Cause

Heartbeats still passed, so the fault showed only as one stalled link at a time. Each took 7.5 s and benched one worker, at first for 3 s, and the probe of 10 kB got through. So the machine's workers returned faster than they were benched.

## Fix

A worker's report now names the peers from which a link has brought nothing but damage. The scheduler then counts the two *machines* as cut apart (`scheduler/membership/damaged_paths.py`), and the usual rule for cuts chooses the side that goes on.
The cut lasts 30 s, and twice as long at each relapse.

## Test

`test_a_machine_that_damages_large_messages_is_benched_whole_until_that_ends` in `tests/simulated/recovery/test_large_transfers.py`, with the fault at either end.
In one run of the tester's case, 89 of 90 steps were analysed, and the longest gap was 8 s.

## Cost

The machine is put to work to see whether it has healed, which holds results up for another 7.5 s or more each time. A repaired machine stays out for the rest of its wait.
Damage on the ranks' links alone is still left to their detours, and we did not test that.

## What did not work

Our first test only counted results over 100 s, and passed without the fix. It now demands that the whole machine is benched, and stays so.

We did not build a larger probe. Damaged bytes are sent again at once, so a probe that passes one try in thirty is answered within milliseconds, and no size is safe for every piece.
Nor did we blame the receiver's machine, since the sender's card looks the same from there.
