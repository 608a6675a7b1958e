# 5528: A second hung analysis of particles is never suspended, and its equals skip every step

State: open. Harm: stops. Found by the tester `memory`, a model.

## How it showed

The set-up is that of 5422: 40 MB of particles a step, a room of 66 MB, and a sum and an alert on a field at one priority. Two fits hang, one at step 3 and one at step 4.
The first is suspended, but the second still is not 40 s later. Steps 4 to 7 stay `pending` on the rank, and all later ones are `skipped`. With 52 MB a step, the alert skipped 81 steps in a row, until the hangs ended. That breaks O7 and G6.
It repeated in 5 of 5 runs that reached a verdict. The control, with one hang, gets steps again after 15 skips.
The entry of 5422 admits that hung readers can cut into the others' room, but not that one is never suspended. The README has neither.

## Cause

It was not traced. After 42 steps the status says that the hung step "has taken 6 s so far", and that the second fit "is catching up after a change of the placement".
So new epochs seem to begin the hung tasks again before 20 s have passed. They may come from moving the rank in search of room for the next tile (`Excess._crowded`).
Behind that, `_may_overdraw` excuses only one room of suspended tiles.

## Fix

None has landed.

## Test

`tests/known/cases/leads/two_hung_readers_blind_an_alert.py`, as an expected failure.
