# 2882: A lower priority's particles fail an alert's steps

State: fixed. Harm: promise. Found by the particle tester, before any release.

## How it showed

Sixteen ranks fed two workers of 500 MB, each with room for 52.7 MB of particles. An alert at priority 5 read 25.6 MB on each, and got every step.
Then a job at priority 0 joined, which read 102 MB on each and so could never fit. Of the alert's next 20 steps, all accepted, 19 were `failed`.

## Cause

Any step that a pipeline needed next could take all the room. The first ranks' tiles for the lower priority filled it. A later rank's tile for the alert was refused,
because a tile waits only for earlier steps, and these were of the same step.

## Fix

Each priority that reads particles reserves a room of its own, half as large as that of the priority above. So the highest has the same room whoever else runs, and a middle one is safe from those below it.
A shared tile counts for a priority only while that still needs it, and a tile waits only for the pipelines that hold some of its own room.

| Option | Outcome |
|---|---|
| Lower priorities get only half of the one room | The first fix. An alert that needed more than the other half still failed. |
| The highest priority too gets only half | Not built. A job that runs alone would lose half of its room. |
| A worker takes room back from a lower priority | Not built. The tiles may be in an executor or on the standby, and their steps are accepted. |
| Equal rooms | Not built. Three priorities would take all of the memory. |

With real processes, the higher job read 35.8 MB on each worker, for 36 steps. It failed 12 and 18 of them with the first fix, and 0 and 1 with this one.
At the 25.6 MB of the first report it failed none in two runs. The load average was over 120 on 32 cores.
On a quiet machine it got all 36 steps at both sizes, in two runs of each.

## The placement

Ranks were placed by the bytes of all priorities together, and a lower job's refused tiles were a reason to place them again. The one failure above came in a run that had moved them to 6 and 10,
where the higher job needs 85% of one worker's room. The busy runs also skipped 1 to 11 steps, and the first fix 10 to 15. The reasons that we read were late offers, and that move.

Since [4406](4406-particle-steps-fail-until-ranks-are-spread.md), tiles that fit under no placement move no rank, and a higher job's crowded tile waits for a move.

The reports on a seal now give each rank's particles by priority. If the placement by all bytes leaves some priority without room, the scheduler also tries the sizes that it last placed by, and each priority's own.
It takes the one that has room for the highest priorities (`HotRanks._best_sizes`). The busy runs above were not repeated.

## Test

`test_a_job_that_needs_most_of_its_room_loses_none_to_lower_priorities` and `test_a_lower_priority_that_overflows_the_room_fails_alone`, in `tests/simulated/jobs/test_excess.py`.

`test_ranks_do_not_move_for_a_lower_job_to_where_a_higher_one_has_no_room` beside them is for the placement, and fails without that fix. It needs no overloaded machine.

## Cost

A second priority that reads particles reserves another eighth of each worker's limit, and is refused if that is not free. A third has a quarter of the first one's room, where it shared a half.
A seal at which some priority lacks room works out up to four more placements, and one for each priority. That was not timed.
