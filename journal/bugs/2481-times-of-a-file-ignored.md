# 2481: A file's times are ignored

State: fixed. Harm: wrong. Found by the tester of endings, files and the dashboard.

## How it showed

A field that grows at the rate 3 had derivatives from 1.5 to 6. That held for `evaluate` on any file that h5py or netCDF4 had opened, even with an array called `time`.
It also held for `replay` on files laid out like those of BOUT++, WRF and Exodus.

## Cause

Only `replay` looked for an array of times, and only under four names. Otherwise the steps' numbers were used without a word.

## Fix

The reader that both share looks for it, under those codes' names too. `replay` says which times it has found.

## Test

`test_a_files_array_of_times_counts_whichever_library_opens_it` in `tests/unit/client/test_offline.py`.

## Cost

A program that gives `evaluate` a series called `t` which is not the time must now pass `time`.

## What did not work

Taking any series with "time" in its name was rejected on paper: Dedalus also writes `wall_time` and `timestep`.
The first fix counted the zeros that h5py shows for a netCDF axis without coordinates as a candidate.
