# 4519: Damaging card stops all results

State: open. Harm: stops. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One machine whose card damages a fifth of its large packets stops all results, although guarantees.md says that "a link that damages every try is treated as cut". With 3 machines of 4 workers and a time average of 2 MB pieces, 0 of 90 steps were analysed in 90 s. With that machine cut off, 89 of 90 are. No value was wrong. Each stalled link takes 7.5 s and benches one worker (scheduler/state_machine.py:237), at first for only 3 s (scheduler/membership/outages.py:29), and the 10 kB probe gets through (worker/cluster/reachability.py:21). So the machine's workers return faster than they are benched.

## Fix

None has landed.

## Test

`tests/known/cases/core/damaging_card_stops_all_results.py`, as an expected failure.
