# 890: A name means the replaced job if that ends last

State: fixed. Harm: wrong. Found by the developer of the dashboard's fixes, by reading.

## How it showed

A slow job was replaced, the run ended, and the replacement finished first. From then on `client.job(name)` gave the old job. So did everything else that looks a name up, such as `watch`.

## Cause

The last job of a name counts, and jobs were listed in the order in which they had stopped.

## Fix

A job that another has taken over from is listed before the rest.

## Test

`test_a_name_means_the_replacement_though_the_old_job_ends_later` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

None.

## What did not work

Nothing else was tried.
