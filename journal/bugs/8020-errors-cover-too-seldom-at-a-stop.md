# 8020: Errors cover the truth too seldom at a stop

State: fixed. Harm: wrong. Found by the tester of fluxes and pools, a model.

## How it showed

At the manual's stop, two errors covered 87% of log-normal series. Series with rare bursts were covered 58 to 74% of the time.

## Cause

A series in a lull has a low mean and a small error together, and the stop picks the moment when the batches' variance is low by chance.

## Fix

The state keeps a kurtosis, and there is no error until the variance rests on about ten bursts. Batches are longer, and the margin wider. On 15 of 16 new families, 92 to 98% of the stops are covered. In the last, 3% of the series stop, nearly all before their first burst. No rule can tell those from a series without bursts, and the manual says so. [The account of the rules](../time-statistics.md#the-stop-on-convergence) has the measurements, and the options that lost.

## Test

`test_two_errors_cover_the_truth_at_the_stops_of_a_bursty_series` in `tests/unit/analyses/test_time_statistics.py`. `test_statistics_without_a_kurtosis_resume_and_keep_one_from_then_on` in `tests/cluster/campaign/test_saved_states.py` resumes a whole and a partial state of 0.8.0.

## Cost

A run stops 5 to 40% later, and two to three times as late if it has rare bursts. The state has 37 values for each element in place of 36. In `evaluate`, a step of 524,288 values took 31, 34 and 34 CPU ms in place of 28, 35 and 30, on a busy machine. A resumed state of 0.8.0 counts only the bursts from then on.
