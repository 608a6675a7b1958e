# 8047: With many analyses and frequent legs, the recorder falls minutes behind

State: fixed. Harm: lost. Found by the tester of the journal's admissions, a model.

## How it showed

A job had 25 analyses of one number each, and a leg every three steps. A time limit of 30 s lost 90 of 150 rows.

## Cause

Each leg of each analysis took at least one commit, so a backlog never made the writes larger. A commit cost 40 ms of CPU time, mostly in Zarr's event loop, and 30 syncs. Each new leg also had every store read its labels again, and a profile showed a tenth of the time in full garbage collections.

## Fix

One commit takes all finished legs that an analysis has waiting (`Recorder.catch_up`), so the lag no longer grows with the backlog. The rest shortens a round of commits.

These are seconds from the run's close to the recorder's exit. The simulation, the cluster and the recorder shared four cores of a machine with a load of 30 to 80, so single figures are rough. Each row includes those above it.

| Change | Steps | Lag |
|---|---|---|
| None | 60 | Over 30 |
| One commit for many legs, and no reading of labels for a new leg | 120 | 6.9 and 7.9 |
| Imported modules are frozen for the collector, which went from 6.1 to 4.0 s | 120 | 6.2 |
| Chunks and metadata are written directly, which takes a commit from 40 to 23 ms | 150 | 9.6 and 5.4 |
| A listed leg does not queue to be noted again | 150 | 3.9 and 4.7 |

## Test

`test_a_backlog_of_many_legs_takes_as_few_writes_as_one_leg` and `test_a_leg_that_cannot_be_read_holds_up_no_earlier_one_and_loses_no_row` in `tests/unit/campaign/test_recording.py`.

## Cost

The format is unchanged, but Tailrace now encodes plain chunks itself, as it did shards. The lag is still two or three rounds of commits, so it grows with the number of analyses and the time of a sync.

## What did not work

The first guess was that the saves of the states held up the end. A timeline showed them done 5 s before the rows.
