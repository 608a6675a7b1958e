# 1691: The ending that a function leaves out picks the files of its definition

State: fixed. Harm: lost. Found by following up a tester's lead. The fix of [1371](1371-cache-or-log-resets-a-state.md) caused it, so no release has it.

## How it showed

A function read `FOLDER.glob("*")` with `if p.suffix != ".log"`. Its state started afresh when a log appeared there, and an edit to a table did not count.

## Cause

Every string that looks like an ending was taken for one that the code picks. So was a format such as `.3f`.

## Fix

The bytecode tells whether a match ends that turn of the loop. If the code uses an ending in no other way, files with it do not count, and it picks none. An ending starts with a letter.
A test in a function of its own, as for `filter`, is still taken for a pick, since it may as well choose between two readers ([1782](1782-passed-over-ending-is-read-elsewhere.md)).

## Test

`test_the_table_that_a_function_picks_counts_and_the_log_beside_it_does_not` in `tests/unit/campaign/test_needless_resets.py`.

## Cost

None that was measured.

## What did not work

Going by the operator alone was rejected on paper. `if p.suffix != ".txt": continue` picks, and `if p.suffix != ".log": read(p)` leaves out.
