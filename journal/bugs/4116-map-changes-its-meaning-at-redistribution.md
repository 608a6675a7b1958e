# 4116: Map changes its meaning at redistribution

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A dict's `map` function is called again on a worker at each redistribution, so its meaning silently changes: a gain from the analyst's environment falls back to its default, a rewritten weights file is read anew, and an unseeded `default_rng()` projection is drawn again. A running sum goes 800, 1600, 1608, 1616 instead of 2400, 3200, all `ok`, in ONE state. (With a relative file name the job instead ends with `JobRefused`, and `ending` is `closed`.) The transcript is replayed (campaign/transcripts.py:91), and its states are declared unchanging without any comparison (protocol/restarts/dicts.py:11). 0.6.0 has no `redistribute`. The tester `record` found it too.

## Cause

A transcript freezes each call's arguments, but `map` and `scan` run the analyst's function, which may read anything.

## Fix

Rule 6 of [one record for each job](../one-record-for-each-job.md). The client digests the tasks that such a call builds (`campaign/identity/meanings.py`). Each replay first makes the calls on the first leg's blocks, and compares. An analysis that differs, or whose function raises, is `failed` on each step of that leg and says why. The job's other analyses go on. A stream, and arrays of an earlier leg that are submitted later, raise `JobRefused`.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_a_function_keeps_what_it_read_and_drew_as_it_was_traced` in `tests/cluster/client/test_legs.py`, and `test_a_map_gives_the_values_of_its_first_blocks` in `tests/unit/campaign/test_transcripts.py`.

Up to 0.7.0: `test_an_analysis_that_would_change_its_meaning_fails_alone` in `tests/cluster/client/test_legs.py`. `test_a_function_that_builds_the_same_tasks_again_goes_on` in `tests/unit/campaign/test_transcripts.py` guards against false alarms.

## Cost

A dict with a `map` or a `scan` is traced twice for each leg, and its client reads each such graph once more. Workers keep the first leg's document. A table that is computed inside the function may round differently on a worker, which fails the analysis. We measured no times.

## What did not work

The first plan was to digest the compiled programs, as a stream's readers do. We did not build it: opening a program runs the analyst's unpickling code in the client, also that of an unrelated `apply`, and analyses that share a pipeline would end together.

The first version that landed had three faults. It raised for a `map` of a column of particles. We then ran the check on about 1,000 calls in the unit tests, and four gave a false alarm, for two causes.
A method's name was taken for a global of the same name. And Python joins nested `partial` objects only until the inner one has been inspected, which made `step.max()` differ.
That probe compared within one process, so other false alarms between processes may remain.
