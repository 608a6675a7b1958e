# Notifications: who tells a physicist that the run has died

## The problem

In the study of users, `--on-alert` ran for no abort, no stall of 12 s and no alert whose SVD failed, and 24 times in 100 steps for a signal at its threshold.
Silence could mean that all was well, or that nothing was being watched.

## Options

None of these was about speed, so only the chosen one was built.

| Option | Verdict |
|---|---|
| The scheduler runs the command | It cannot report its own loss, and would run users' shell commands on the cluster. |
| Only the feed's events | The feed has no clock, and a stall or a lost cluster is the absence of events. A hung alert gives no result either. |
| Only the status | It has no values, so no firing. |
| **Both, into one small state machine** (`cli/notify/notices.py`) | Results come from the feed, through the same code as `watch`. A thread adds the status once a second. Time is an input, so the tests wait for nothing. |
| The recorder hands over the results that it reads anyway | It saves a second read of each result under `--keep`, but a stalled disk would then hold up the alert's mail. |

## Choices

- **What is an alert?** Only a value shows it, and the study's alert failed from its first step. So an analysis counts as one until it has had a value. The price is a `blind` for a plain analysis that skips a run's first three steps. All analyses of a run share one quiet time for `blind`, so ten of them send one mail and one summary.
- **Quiet times are for one run and one member.** A summary across a scan's members would delay the second member's alert by ten minutes, and a command may use it to stop that member.
- **A run can come and go between two looks,** so its end is also read from the job's record.
- **The event lies in a file in memory,** and not in a pipe. A command that never reads it then blocks no thread.
