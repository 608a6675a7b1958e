# 5528: A second hung analysis of particles is never suspended, and its equals skip every step

State: partly fixed. Harm: stops. Found by the tester `memory`, a model.

## How it showed

The set-up is that of 5422: 40 MB of particles a step, a room of 66 MB, and a sum and an alert on a field at one priority. Two fits hang, one at step 3 and one at step 4.
The first is suspended, but the second still is not 40 s later. Steps 4 to 7 stay `pending` on the rank, and all later ones are `skipped`. With 52 MB a step, the alert skipped 81 steps in a row, until the hangs ended. That breaks O7 and G6.
It repeated in 5 of 5 runs that reached a verdict. The control, with one hang, gets steps again after 15 skips.
The entry of 5422 admits that hung readers can cut into the others' room, but not that one is never suspended. The README has neither.

## Cause

Longer runs showed that the second fit is suspended after all, at step 46. The two hangs come one after the other: step 4 has no room until the first fit is suspended at step 21, and only then does the second begin its own 20 s.
With 40 MB a step, all went on from step 47. With 52 MB, every later step was skipped, for the alert too. The two fits then hold more than the second room, the sum's tile is refused, and a whole priority skips with any of its readers.

## Fix

If only suspended pipelines are in a tile's way, its readers skip the step alone, as the healthy analyses of a job do whose hung ones hold its memory. The reason begins with `suspended`, and says to cancel those jobs.

## What is left

The sum still skips such steps. Each hung reader keeps a step that was accepted for it, so going on needs a room for each, of 13% of the limit. Six readers would then fit no limit at all. The workers' memory comes before no skips.

Two hangs still cost their equals up to twice the time of one. Giving the next step the second room before the first suspension was rejected on paper: equals get their tiles together, so one hung reader would then hold both rooms.

## Test

`test_hung_readers_that_hold_more_than_their_reservation_cost_the_others_no_step` in `tests/simulated/jobs/test_excess.py`. For a reader of fields it fails without the fix, and for one of particles it is an expected failure.
On real processes with 52 MB a step, the alert goes on. The tester's case passed in our one run, but that depends on timing: it ends after 45 steps, and we saw the second suspension at steps 34 to 46.

## What did not work

The tester guessed that moves in search of room begin the hung tasks again. The scheduler's log showed only the two trials on another worker.
