# 611: A saved CSV passes thinned extremes off as the data

State: fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

The history of a spectrum of 257 points was saved with 129 rows a step, and a 512 x 300 picture with a quarter of its cells. Nothing in the file said so.

## Cause

The server keeps only what it draws, and the page saved that under the heading `value`.

## Fix

Each plot says how it differs from the result's own numbers, and the file has that in its heading, as in `value (thinned: the extreme of up to 2 x 1 cells)`. That covers pictures, waterfalls, long curves, long series and the extremes of a third axis.

## Test

`test_a_saved_file_says_if_it_is_thinned` in `tests/cluster/dashboard/test_dashboard.py`, in a browser.

## Cost

A script that reads a thinned file by the heading `value` now fails.

## What did not work

Saving the whole result would need the server to keep up to 64 MiB for each step of each analysis, so it was not tried.
