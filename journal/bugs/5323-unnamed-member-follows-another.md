# 5323: An unnamed member of a scan follows another

State: fixed. Harm: wrong. Found by the lead, a model, among the manual's known issues.

Since 0.8.0 [a restart names its parent](../stated-parents.md), or starts afresh where two runs can be it. `test_a_restart_follows_its_only_candidate` in `tests/unit/campaign/test_parents.py` has the stories.
The rest of this entry tells of the earlier fix, which is deleted.

## How it showed

Two members of a scan have no names, and uneven time steps of about the same size. A restart of one can take up the other's states, above all without checkpoint marks.

## Cause

A run that has ended at the restart's step goes before one that has passed it without a mark (`parents.candidates`), and uneven times cannot overrule that. Dropping that preference was not tried. It also settles the restart after a forgotten `first_step`.

## Fix

A run that marks no checkpoints may have one at any step. It now contends with the run that the steps prefer, if it ran after that one, began at about the same time, then had other times, and may have had the restart's first one (`state/contenders.py`). The restart starts afresh, and names the state to adopt. An exact fit still decides.

Two runs seldom kept the times of the same steps, so nothing showed whether their clocks differ. Each now also keeps its *landmarks*, which include the times of the steps that are powers of two.

Since [5713](5713-one-mark-a-job-passes-for-none.md), a mark that a restart has left counts like any other, with one exception (`contenders._is_marked`). The preferred run's mark says nothing if its simulation has no marks but those of restarts, and the restart from that one came before the other member ran, and had another first time.

The other half has no fix, and is an expected failure: one member puts steps 0 to 19, the next puts 0 to 24 and restarts at 25, and then rolls back to 20. The first member's plain restart makes the same calls, and must resume.

At first an earlier run contended too, which cured the original story. The tester `restarts` showed that this resets a plain one with the same calls: a simulation starts over after a longer try, and then restarts where it has ended.
An ordinary chain must resume (G7), so that part was undone. **The original story has no fix,** and stays an expected failure.

**No fix is possible for members with the same times.** These two stories make the same calls, without names, times or marks: one run puts steps 0 to 19, the next 0 to 24, and the third begins at 20.

| What happened | The right answer |
|---|---|
| The second run forgot its `first_step`, and the third corrects that. | The first run's state. |
| The second run is another member, and the third is its restart. | Anything but the first run's state. |

Starting afresh is wrong for the first story, since K6 promises that the right `first_step` brings the states back. It would also reset the usual check of a restart, in which a whole run is followed by its two halves.

## Test

`test_a_restart_follows_its_only_candidate` and `test_no_time_chooses_between_two_candidates` in `tests/unit/campaign/test_parents.py`.

Up to 0.7.0: `test_an_unnamed_member_with_uneven_times_and_no_marks_follows_no_earlier_one` in `tests/unit/campaign/test_lineage.py`. `test_an_unmarked_uneven_run_goes_on_beside_a_longer_copy_or_a_forgotten_first_step` guards the other side, and the members with the same times are an expected failure there.
For a mark that a restart has left, `test_nor_does_it_follow_one_whose_only_mark_a_restart_has_left` fails without the fix, and the next test guards four stories that must resume.

## Cost

The member that did end at that step starts afresh too, since its restart makes the same calls. So does its rollback to that step with another time step. A name or a mark avoids that.
`states.json` lists up to about 20 more times for a run. The key is optional, and a run without landmarks contends with none.

## What did not work

Two ways were rejected on paper. Dropping the preference for a run that has ended at the step resets the two stories above, whenever the time steps are uneven.
Adding the landmarks to the times from which paces are worked out would let one stray time among them hide every contradiction.
