# Does one record for each job hold, and is it safe to drop old legs?

The tester `jobs`, a model, had about half an hour on four cores of a very busy machine.

## A replacement during a redistribution, from the source alone

I could explain it before I read the author's notes. `supervisor.py` tells the story in its first paragraph, and the code bears it out.
`propose` adds a version, and the old one serves on. At the leg's end, a program that has yet to start is withdrawn. `JobRecord.awaiting` then lists both versions, and `verdicts._why_wait` lets the serving one go first.
The proposal takes over as in any run, and `_settle` ends the old version once it has started. A refusal ends only the proposal.
Which steps a version without a program owes (`spans._present`, with `joined` and `_is_served_for`) I could follow, but could not have predicted.

## What I found

- [6740](../bugs/6740-dropped-legs-make-a-second-candidate.md), fixed: once a crashed run's old legs were dropped, a later restart started afresh. The same script passes on 0.7.0.
- [5301](../bugs/5301-some-records-grow-with-each-leg.md#fix) is less fixed than its entry said: no leg is dropped after the ranks' first checkpoint. Its test had no checkpoint. That stays open, with an expected failure.
- [6642](../bugs/6642-close-declines-a-lower-offer.md) is fixed, and the test that had been changed to avoid it is as it was.

## What held on real processes

- Two random stories, each of two runs with many uneven legs. Dicts and recipes with captures at two priorities were replaced and refused, beside streams and peeks, while 8 schedulers and 2 workers were killed in all.
  Each of the 889 steps had exactly one result for each job's name, and every value and running sum was right.
- Five scripted stories gave the same results as on 0.7.0: a faulty replacement between runs and as a run ends, a refusal on top of a slow proposal, a cancel of the old version with a takeover, and replacements with short memory.
- Two rollbacks into old legs, after 70 legs without a mark, left the right rows.
- I read the verdicts of 62 old cases, and 59 passed at once. Those of 309, 322, 323, 337, 516, 601 and 615 were started, but I did not see them all end. 4129 is open, and the plan refuses the job of 4131, as on 0.7.0. In 4132 the recorder grew by 51 MB and then by 43 MB, where 50 are allowed. On 0.7.0 it grew by 47 MB.

Two things are as on 0.7.0, and may surprise. A faulty replacement that has yet to be compiled when its run ends takes the old recipe's place.
And a recipe starts afresh, with a reason, if it replaces a dict that had yet to take over from the recipe before.

## Leads

Three of the generator's seeds 93000 to 93059 failed on `e8dd4f4a` with `--on legs replacements`. They also fail without the fix of 6642. I had no time to find their causes, so they have no entry or test.

| Seed | What the judge says | What I saw |
|---|---|---|
| 93012 | Steps were offered past a higher priority. | It happens just after the ranks close, while one worker is lost and another is cut off. |
| 93037 | Steps 38 and 39 were accepted, and a recipe has no result for them. | A replacement that never compiles owed that run, and the one that served it came during that leg. The steps may have been accepted for a stream alone, so the judge may ask too much. |
| 93042 | A stream has ended early. | A machine was walled off for 71 s, and a worker retired meanwhile. |

## Not tried

Particles, `--keep` in the random stories, the dashboard beyond the case of 4132, a hundred jobs, and faults of the network on real processes.
