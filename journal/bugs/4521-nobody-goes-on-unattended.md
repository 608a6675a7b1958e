# 4521: Nobody goes on unattended

State: partly fixed. Harm: stops. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After ONE cut into halves between runs, a simulation that reaches two healthy machines, but not the scheduler's half, gets no step accepted in 45 s. With `most`, nobody leads once the scheduler's machine and two more of four are silent (scheduler/leadership/sides.py:27).

## Fix

`most` had two causes. No stand-in claimed the cluster while most machines were silent, and the fourth machine kept none.

A worker counts as abandoned once it has been without its cluster for 10 s, while ranks reach it. It then starts a stand-in if it has none. Workers take turns at that, a tick apart.
An abandoned worker's stand-in claims the cluster after 19 s in which the log answered and still listed that worker. Any other scheduler, even a minority's, would have appended an epoch without it by then.
So the new scheduler does not wait for those again, and may suspend the analyses that lack data.

## Test

`test_the_last_machine_takes_over_if_the_scheduler_falls_silent_with_all_others` in `tests/simulated/recovery/test_stand_ins.py`. The two after it check that stand-ins do not duel, and that a healthy majority is left alone. `tests/cluster/test_succession.py` has the takeover on real processes.

## What did not work

The first version passed its simulated story, and failed the real case in four ways. A stand-in that had never heard a heartbeat crashed on an empty path. A worker counted ranks that it had heard before the cut.
Stand-ins claimed after 10 s and then waited 16 s, so the next deposed them first. And the winner suspended nothing, since it did not know that the others had stand-ins.

## Cost

If the scheduler and most machines pause for over 20 s, the rest now replace the scheduler.

## What is left

`halves` is open: `tests/known/cases/nobody_goes_on_unattended.py` is an expected failure.

No safe rule keeps the promise in every such cut. When half of the machines fall silent, the scheduler's half must publish the accepted steps that it still has, since the others may be dead.
It cannot know which half the next simulation will reach. And once one half has published, the other cannot until they meet: `test_a_machine_that_goes_on_alone_stops_the_other_for_as_long_as_they_are_apart` in `tests/model` shows that.

The case's own cluster is idle, so that argument does not cover it. An idle half could put off its entry until a rank or an analyst needs it. A prototype did that, and in the simulator it broke two commoner stories.

| Between runs | Today | The prototype |
|---|---|---|
| Either of two machines loses power, and an analyst then reads the finished job | All 6 results | None in 60 s |
| Four machines are cut into halves for 120 s | 1 scheduler | 6 in turn |

A sealed worker serves no reader, and a half that installs nothing is deposed by the other's stand-in. Counting a reader as a need would mend the first, but any dashboard or recorder would then bring the bug back, as a submit or a cancel does.
Until then the states would also get no new second copies, so a later fault could lose them. The prototype was dropped.
