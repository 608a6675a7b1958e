# 5323: An unnamed member of a scan follows another

State: open. Harm: wrong. Found by the lead, a model, among the manual's known issues.

## How it showed

Two members of a scan have no names, and uneven time steps of about the same size. A restart of one can take up the other's states, above all without checkpoint marks.

## Cause

A run that has ended at the restart's step goes before one that has passed it without a mark (`parents.candidates`), and uneven times cannot overrule that. Dropping that preference was not tried. It also settles the restart after a forgotten `first_step`.

## Fix

None has landed.

## Test

`test_an_unnamed_member_with_uneven_times_and_no_marks_follows_no_other` in `tests/unit/campaign/test_lineage.py`, as an expected failure. It was not repeated on real processes.
