# 4531: Alert waits for its old results

State: open. Harm: promise. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

With two of three machines paused, one of three like alerts never fires in 45 s, though it has no state and the others fire after 13 s. It waits for the holders of its old results (scheduler/placement/assignment.py:413).

## Fix

None has landed.

## Test

`tests/known/cases/alert_waits_for_its_old_results.py`, as an expected failure.

## Why no safe rule lets it go on

The wait is in `resumed` (`scheduler/jobs/resumption.py`). The two holders may have published any of the admitted steps, and an analyst may have read those results.
`test_no_rule_lets_an_analysis_go_on_while_both_holders_of_its_results_are_silent` in `tests/model` shows that the third machine and the log are the same in either case, and that going on then replaces a published result.

The second promise has an analysis publish each step once, and in order. So before any new step, the rest of the cluster would have to do one of three things with those in doubt.

| | What breaks |
|---|---|
| Compute them again | A result can change: a function may be random, a step may have failed there, and sums are added in another order. |
| Call them missing | Accepted steps are lost, although their holders may return. |
| Leave them open | Results come out of order. |

Only the last loses nothing. It takes a second stretch of results, and readers that accept a late one, which changes the client's interface. It was not built.
Submitting the alert under another name gives it holders that are present.

A replacement of the job would give that second stretch with the feed as it is. But it would end `job.results`, make the job's states leave out their steps, and need a recipe, so the cluster does not submit one by itself. `tailrace status` now says what to do.
