# A restart names its parent

This supersedes [parent-runs.md](parent-runs.md).

## The problem

Version 0.7.0 chose a restart's parent by four kinds of evidence: names, steps, grids and times. Each fix refined that, and the next tester found a story with the same calls and the other answer
([4218](bugs/4218-a-trial-displaces-production.md), [5121](bugs/5121-rollback-is-taken-for-a-trial.md), [5713](bugs/5713-one-mark-a-job-passes-for-none.md)).
[5322](bugs/5322-return-to-an-abandoned-run.md) and [5323](bugs/5323-unnamed-member-follows-another.md) could not be fixed that way at all, and four more were found after the release: 6003, 6004, 6006 and 6007.
Only the simulation knows which checkpoint it has read.

## The decision

The simulation says so, by `follows`. Without that a restart follows its only candidate, or none. `contenders.py`, the ranking in `parents.py`, the grades of fit in `run_times.py`, the landmarks and the dismissed runs are gone.
An analysis now awaits one of two outcomes, where it had one for each possible parent. A restart with `follows` awaits no time at all.

The table has 300 random campaigns of each kind, from the model of the study that proposed the rule. The figures are shares of the restarts. Those of 0.7.0 are the study's, and the others were measured on the new code.
The new rule followed no wrong run, with or without ids.

| Campaign | 0.7.0: wrong | 0.7.0: afresh | Afresh without `follows` | Afresh with it |
|---|---|---|---|---|
| A clean chain, or a named scan | 0% | 0% | 0% | 0% |
| Crashes and requeues | 0% | 0.1% | 0.2% | 0% |
| Killed clusters | 0% | 0% | 1.4% | 0% |
| A trial, and then a return | 32% | 18% | 32% | 0% |
| An unnamed scan | 0.2% | 80% | 93% | 0% |
| A forgotten `first_step` | 0% | 4% | 34% | 0% |
| A blow-up | 0% | 0% | 62% | 0% |
| A blow-up, and a new name | 0% | 0% | 33% | 0% |

The last two rows are the price. The model has no `forget`, which is the way out for a code that cannot store the id.

## The options

Unless figures are given, these were rejected on paper, or by a test that existed.

| Question | Chosen | Rejected |
|---|---|---|
| No run is known to have a checkpoint at the step. | The runs that no later one has gone on from are the candidates. | Starting afresh, as in the study. The manual promises that a chain goes on over a batch job that no cluster saw, and names the gap. |
| A run put steps, but the recipe was refused for it. | It hides nothing and pushes nothing out, but is a candidate where it may have a checkpoint. | Ignoring it. A rollback with a typing error in its recipe would bring the blow-up back in silence, as in 311. |
| Nobody saw a run end. | It is a candidate beyond its known end, until a later run begins at or after its last mark. | Preferring a run that is known to have reached the step. That would save most of the 1.4%, and is the guess of 5121. |
| The latest run has passed the step without a mark there. | It is a candidate all the same. | Going by the marks, as in the study. After a blow-up, a restart from an unmarked checkpoint would then follow the abandoned run, whose early marks are forgotten. That was built first, and started afresh less often: 14% after a forgotten `first_step`, 60% after a blow-up, and 91% in an unnamed scan. |
| A later restart has closed short of the step. | It is a candidate beside the run that reached the step. | Taking it for a trial, as in the study. That was built first, and brought [5121](bugs/5121-rollback-is-taken-for-a-trial.md) back: `ok` 15,000,135 with no `reason`, where 0.7.0 started afresh. The table above was measured before this change. |
| An earlier restart began at the same step. | Its parent is a candidate. | Leaving that out, which brought [5565](bugs/5565-second-restart-follows-a-trial.md) back: `ok` 3,000,220 with a trial's steps. Counting restarts at later steps too, as 0.7.0 did, since one mistyped `first_step` would then make a rival (5804). |
| An aborted run | Its end is known. | Treating it as unknown. Ctrl-C after a forgotten `first_step` would then always cost a `forget`. |
| `adopt` at an undecided restart | It links that run, and no more. | Dismissing the other candidates, as 0.7.0 did. In an unnamed scan the next member then follows the adopted one. |
| `forget` of a run that another has gone on from | The shared steps stay. | Dropping the whole run. A rollback that is requeued before its first checkpoint would have no candidate. |
| Rows of several names | All are shown, with a coordinate. | Showing the latest name's, which hides the others. Raising, which breaks every script that reads a scan's directory. |
| Names in a recording of 0.7.0 | Its runs stay one history. | Giving each its name. The manual had told users to rename a rollback, so the blown-up rows would have come back. |

## Wrong guesses

- Marks seemed to be known for every step that a run had put. They travel with the timestamps, so a run without a job has none, and passed for one without a checkpoint.
- The recorder was to hide rows when the scheduler says that a run has added a step. It can see that in its own rows, which is also right for a recipe without states.
- An `adopt` that stayed in the script was taken up again at a later undecided restart, with a gap. Such restarts had been rare. It now counts only for a candidate's state, or one that is exact for the step.
- The manual's way to adopt, which is to run the same steps again, leaves two runs with the same checkpoints. Without `follows` it now needs a `forget` too.

## What is left

Without `follows`, a checkpoint that Tailrace never heard of can pass for one that it has. So can one that a killed run wrote after its last report.
With `follows`, a batch job that no cluster saw leaves an unknown id, and the next starts afresh where 0.7.0 went on with a gap.

## Later changes

The table above was measured before two cured bugs were found to have come back, [5121 and 5565](testers/changed-tests-after-exact.md). Their fixes add candidates, so restarts without `follows` start afresh somewhat more often than it says.
One story changed sides with the last of them. A mistyped `first_step`, its correction, and then a batch job that no cluster saw make the same calls as an unseen batch job, its successor, and then a trial.
The first used to follow the correction, so the second followed the trial. Both now start afresh.
