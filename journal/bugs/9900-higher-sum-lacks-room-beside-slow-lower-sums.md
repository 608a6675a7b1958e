# 9900: A higher job that sums skips steps beside a lower job's slow sums

State: open. Harm: promise. Found by the developer of the bridge, a model. It is what is left of 8207.

## How it showed
`python journal/sums-hard-cases.py both` has a lower sum that takes about two steps. The higher sum skipped 1 or 2 of 120 steps on an idle machine, and 29 on a busy one with a fifth of the time between its puts.
The reason is "late offer". A higher alert skips none.

## Cause
A rank with large blocks has four rooms for the copies that sums are made from, and all priorities share them. A step holds one from its promise until its last sum is made.
The lower job gives way once it is behind, but by then it has been promised further steps, and those can take all four.

## Fix
None yet. A room of its own for each priority would exceed the planned memory, which ranks above priorities.
The likely cure is that an offer that gives way never takes the last free room. That would also halve how far a lower job is promised ahead, and was not measured.

## Test
`test_a_higher_sum_has_room_for_its_copy_while_lower_sums_hold_theirs` in `tests/unit/protocol/test_sums.py` is an expected failure.
