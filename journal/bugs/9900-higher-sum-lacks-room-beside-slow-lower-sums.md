# 9900: A higher job that sums skips steps beside a lower job's slow sums

State: fixed. Harm: promise. Found by the developer of the bridge, a model. It is what is left of 8207.

## How it showed
`python journal/sums-hard-cases.py both` has a lower sum that takes about two steps. The higher sum skipped 1 or 2 of 120 steps on an idle machine, and 29 on a busy one with a fifth of the time between its puts.
The reason is "late offer". A higher alert skips none.

## Cause
A rank with large blocks has four rooms for the copies that sums are made from, and all priorities share them. A step holds one from its promise until its last sum is made.
The lower job gives way once it is behind, but by then it has been promised further steps, and those can take all four.

## Fix
Steps with a lower priority's sums may hold only half of the rooms, and half of that again for each further priority that sums above them (`_crowds_higher_sums` in `bridge/arrays/buffers.py`). They always get one.
A room of its own for each priority would exceed the planned memory.

A promised step now also exchanges a room that is smaller than the new contract's, before the new job starts. The lower job's offers used to bring that about.
Without it the run began with two small rooms, and the higher job skipped while their successors were faulted in.

These are the steps of 120 that were skipped in `sums-hard-cases.py both 6 MS`, on four cores of a busy machine. The first three rows ran in turn.

| The lower sums may hold | The higher job, 10 ms between puts | 25 ms | The lower job, 25 ms |
|---|---|---|---|
| Every room, as before | 50, 29, 28 | 3, 2, 2 | 92, 95, 94 |
| All but one | 10, 15, 11 | 0, 1, 0 | 95, 96, 96 |
| Half | 4, 5, 4 | 0, 0, 0 | 102, 100, 100 |
| **Half, and small rooms are exchanged** | 0, 0, 0 | Not run | Not run |

## Test
`test_a_higher_sum_has_room_for_its_copy_while_lower_sums_hold_theirs` in `tests/unit/protocol/test_sums.py`. The exchange of rooms has only the measurement.

## Cost
The slow lower job got about a quarter fewer steps. One that keeps up skipped none of 80 in four runs. With a solver that holds the GIL it skipped 2 and 1, against 1 and 0 before.
Below a higher sum it is promised two large steps ahead and not four, so it skips sooner while the scheduler is away.
