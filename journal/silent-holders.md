# Going on while both holders are silent

## Problem

Two silent machines stopped more than they had to, in four ways.

- An analysis that lacked its state filled its priority's window, so its equals skipped every step.
- If the two coordinated some pipeline, no epoch began at all.
- No epoch began while most machines were silent, even with new workers and the simulation in reach.
- The next run, and the states of its recipes, waited for the run state to be `complete`.

## Choice

An analysis that lacks something is treated like one that hangs, so suspension, draining and the late successors of recipes apply unchanged.
A pipeline whose coordinators are both silent gets no fence and runs no task. The first epoch that hears from one of them resumes it from that one's results, as any failover would.

Giving silent workers up after some time would have been less code. It turns a published value into `lost` when a switch is down for longer, so it stays an operator's choice.

A minority goes on after 16 s, if a rank or a new worker reaches its scheduler. A stand-in among a living majority takes the log within 13 s, so the minority only ever goes second.

| On real processes, one run each | Before (e20ea7eb) | After |
|---|---|---|
| Two of six machines lose power for 60 s. One analysis of four has its state there. | The running sum beside it skips 10 steps of 5 s. | It skips none. |
| A rank dies 20 s after such a loss. | The job ends once an operator gives the workers up. | It ends in 7 s. |
| All four workers lose power, and three new ones come 5 s later. | A new job is still kept out after 60 s. | Its first result comes 27 s after the loss. |
| Ranks die, and the machine of others is silent. | The run stays open. | It ends after 42 s. |

The second row needed one more fact. A step that was put after every rank had reached its new primary cannot lie on a silent worker, so its missing piece is lost at once.

## What failed

**Suspending at once broke the first promise.** Seven of about 200 seeds had a rank told `accepted` for a step that one analysis skipped. In some of them both holders were merely retiring.
An analysis is now suspended only once its holders have been absent for 10 s, and while every rank is in reach. The seeds excuse such a skip only in a storm, or after a long cut between arbitrary sides.

**A holder that returned after more than 16 epochs dropped the state that everybody had waited for.** The placement keeps 16 fences. A worker that finds none of its own voids all work past the last commit that it had heard of, and it had not heard of the last one.
The flaw was older, but an epoch was rare while the cluster waited. Fences at the same step now merge, so a pipeline that stands still uses none up.

## Still open

The scheduler's loss together with most machines is now [bug 4521](bugs/4521-nobody-goes-on-unattended.md).
A new scheduler that reaches no worker of the last epoch waits, since it knows neither the jobs nor the verdicts.
