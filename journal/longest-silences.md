# Which faults silence an alert the longest?

## Problem

At one fault a minute, [97 to 98% of the alerts](a-night-alone.md) came within a second. The target is 99.9%.

Steps of 1 s hide how long a silence is. So eight workers on four machines got small steps every 0.1 s, and a fault every 20 s.
Losing a worker or a machine cost about 2 s. Every longer silence was the loss of the machine that also kept the leading stand-in.

## Causes

| Wait | Up to | Now |
|---|---|---|
| A worker that had lately been cut off vouched for the lost leader ([3181](bugs/3181-healed-cut-delays-a-takeover.md)). | 6 s | Only a heartbeat of the last second counts. |
| So did one whose count of the silence was a tick behind, and the stand-in asked again only after its calls had timed out. | 1.5 s | The same rule ends that. |
| A reader kept asking the old scheduler, since it read the contact file only every 2 s. | 2 s | While a question is open, it reads the file every 0.2 s. |
| The new scheduler waited for the reports of workers whose machines had refused its call. | 0.8 s | It does not. |
| The stand-in waited for the leader's own worker, and then again as the new scheduler. | 0.3 s | It claims once most machines and the other stand-ins' hosts have answered. |
| A worker paused before it dialled the new scheduler. | 0.2 s | The pause counts from the last dial. |

These times follow from the code and the logs. The changes were measured only together.

## Figures

This is the alert's longest silence in seconds, in two runs of each version. The second runs were at the same time, at a median load of 131 on 32 cores. The first had a load of 55 before, and 140 after.

| Fault | Before | After |
|---|---|---|
| The leader's machine crashes. | 2.0, 1.9 | 0.6, 1.1 |
| It loses power. | 7.9, 2.8 | 2.8, 2.2 |
| It is paused. | 3.9, 3.0 | 2.4, 2.1 |
| It cannot send. | 4.0, 4.4 | 2.3, 2.7 |
| It hears nothing. | 3.9, 3.6 | 3.3, 3.1 |
| Another machine hears nothing. | 2.0, 2.0 | 2.0, 2.8 |
| A worker is paused. | 1.6, 2.2 | 2.1, 2.0 |
| Alerts of 2,452 that were skipped or over a second late | 261, 197 | 175, 158 |

Nothing was lost. The main job skipped 395 steps before and 424 after in the paired runs, so it gained nothing.

Sixteen workers then ran for 12 minutes at 80% of their links, with steps of 1 s and 11 random faults. Nothing was lost, and 722 of 741 alerts (97.4%) came within a second.
That share is no better than before. The latest alert took 3.1 s, where the half hours had 4.3 and 4.7 s.

## What is left

**The target is still missed at one fault a minute.** A silence moves work after 1.5 s, so every silent machine makes an alert late.
To meet it, a silence would have to be judged within about half a second, with four times the heartbeats. That was not tried: on a starved machine it would likely evict healthy workers.

A leader that hears nothing is the slowest case, probably because its heartbeats still get out for a while. A reader that was given `tcp://` has no file to read, and still waits for its question to time out.
