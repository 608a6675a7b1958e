# Is a task hung, or only long?

## Problem

A task that has run for 10 s is moved to another worker ([stragglers](stragglers.md)). If it does not end there either, it may be long, endless, or on a second sick machine.
The scheduler took it for endless. So two dead mounts stopped an analysis for good ([2923](bugs/2923-second-sick-machine-blames-the-analysis.md)),
and the first worker's return after 30 s threw a long task's work away ([2924](bugs/2924-long-task-starts-again-at-a-terms-end.md)).

## The rule

A step that a move has restarted is left alone for nine times as long as it had run, and is then moved again. Relieved workers stay out meanwhile.

Only a machine with a clean record gets that patience. A machine has a record if the stage's work was moved off it before, or if its hang is older than the move. A step that ends after a second hang clears all records.

## Figures

These are real processes, with steps of 5 s and an alert that skipped nothing. There were eight workers on four machines, but only three workers for the long task's first two figures.
Each figure is one run, and gives the steps that the analysis skipped.

| Trouble | Before | A term alone | A term and records |
|---|---|---|---|
| Two dead mounts, 5 s apart | 24 of 38, until mended | 14 of 41 | 0 of 47 |
| 16 s apart | 23 of 40, until mended | 27 of 44, until mended | 0 of 49 |
| 11 s apart, so that the second fails just as the work reaches it | Not run | Not run | 13 of 48. It went on by itself. |
| An honest task of 60 s | 12. It began three times, and took 103 s. | 6. Twice, and 72 s. | 6. Twice, and 67 s. |

## Options

| Option | Why not |
|---|---|
| Doubling the term | The task of 60 s would still begin three times. |
| A task that uses a core is never hung. | Honest tasks also sleep, on a subprocess or a device. |
| Let a running task survive an epoch. | This would be the real cure for restarts, but an epoch is what fences stale results. It was not tried. |
| Keep relieved workers out until the step ends. | An endless loop would idle one more worker after each term, all night. They wait five minutes at most, and not at all if another stage lacks headroom. |
| Relieve a whole machine at once. | One long task would idle half of a cluster of two machines. |

## Wrong guesses

The term alone passed in the simulator, as an earlier attempt had. Real processes showed three things that its model of the workers lacked.

- The first move comes after about 7 s, on the lower bound of an unfinished step, before any task counts as hung.
- Such a lower bound on the second machine was taken for the analysis' usual time, and trebled the wait for every later hang. Now only a finished step excuses a stage.
- The workers of sick machines are relieved, and so tried again, at different times. The step then moves from one to the next, and each looked like a fresh machine. Hence the records.

## Cost

A task of over 90 s begins a third time at about 100 s, where it did at 43 s. One of over five minutes begins a fourth time.
An endless loop idles its first worker for nearly seven minutes and its second for five, unless they are needed. It was one worker for 30 s.
A long task that lands on another worker of the same machine is moved again at once.
