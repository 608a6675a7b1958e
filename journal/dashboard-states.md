# When the dashboard may be green

With the scheduler killed, the page and `/metrics` said `healthy` and "No alert is firing" for over 60 s, while steps were
skipped and an alert was missed. A hung simulation and a run with five steps in six skipped were green too. The page showed
the last thing that it had heard, and the absence of a firing result counted as quiet.

## Green needs fresh evidence

The cluster, the run and each alert now have their own state, and each is worked out from ages when it is asked for.

| Question | Options | Choice |
|---|---|---|
| Does the scheduler answer? | Have workers report it in their status, or ask it. | Ask it, every 2 s. The question has one size on any cluster, and it also finds a scheduler that only the dashboard cannot reach. |
| When is a step overdue? | A fixed time, or a multiple of the usual interval. | Twice the median of the last 20 intervals, and at least 5 s. No fixed time suits both a step of 0.1 s and one of 60 s. |
| When is an alert blind? | Its latest step was skipped, or any of its last 10. | Any of 10. By the first rule, a run with five steps in six skipped would flash green on every sixth. |

Measured once each in Chromium, on a local cluster with two workers:

| Fault | Step interval | Until the banner left green |
|---|---|---|
| Scheduler killed | 5 s | 3.8 s |
| Scheduler stopped by a signal | 0.5 s | 4.8 s |
| Simulation killed | 0.5 s | 5.1 s |
| Simulation stopped by a signal | 5 s | 7.1 s, which was 10 s after its last step |

The first version took the last step's age from the status alone. A screenshot with the scheduler dead showed "no step for
19 s" beside a plot that had just gained three: steps that were admitted ahead still flow, while the count in the status
stands still. A result now counts as a sign of its step.

## A whole campaign in bounded memory

A ring buffer forgets the start. Halving the older half each time that the store fills would leave the first day of a month
with a few points, since it is halved most often. So the older part is thinned evenly over its steps, keeping each stretch's
extremes. After 518,400 steps, a month at 5 s, a series took 1.8 MB, its widest gap was 212 steps, and drawing it took 1.7 ms.

## A job that lags

An analysis that is behind publishes its skips only when it reaches them. With steps every 20 ms and an alert that takes 120 ms,
the banner was green and the job's share 100% while the run had skipped 20 of its last 25 steps. An alert is now unknown as soon as
the run's own count has a skip after the step that the alert is due to publish.

For the share we tried counting overdue steps as not got. It fell sooner, but settled at 6% for a true 17%, since the accepted steps
in the backlog counted too. So the share stays that of the published results, and the delay beside it says how old that is.
