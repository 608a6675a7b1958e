# 6015: The banner is green while a job is refused, and red for an old firing

State: fixed. Harm: wrong. Found by a tester of 0.7.0, a model.

## How it showed

While a job was refused, the banner said "No alert is firing" at each redistribution. Once, a dashboard that started late showed a firing of 800 steps before as a present one.

## Cause

A refused job is `starting` while it is compiled for the next leg, and the banner counted only `refused` ones.

The dashboard learnt of a backlog only from the status, which tells of the latest run. If that run had published nothing yet, the results of earlier runs passed for news.
That reproduces the second symptom. The tester left no case, so it is not proved to be the same.

## Fix

A refusal stands for the rest of its run, until the job starts. A job that is not yet compiled and has no cards may have alerts, so the banner is amber.

A card is `unknown` until it has read what each section of [its feed](../one-feed.md) had published when the card began.

## Test

`test_a_refused_job_keeps_the_banner_amber_while_it_is_compiled_again` in `tests/unit/dashboard/test_dashboard_board.py`, and `test_a_dashboard_that_starts_late_shows_no_old_firing_while_it_reads_an_earlier_run` in `tests/cluster/dashboard/test_dashboard_legs.py`.
In Chromium, three redistributions turned the banner green before the fix, and left it amber after it.

## Cost

The banner is amber while a new recipe is compiled for an open run.
