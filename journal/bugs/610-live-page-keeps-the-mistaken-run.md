# 610: After a forgotten `first_step`, the live page keeps the mistaken run

State: fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

A run counted from 0 by mistake, and the next restarted rightly. The page went on from the mistaken run, and said that no alert had fired.

## Cause

The mistaken run's first result erased the page's history, and nothing could bring it back.

## Fix

See [609](609-live-page-keeps-superseded-steps.md).

## Test

As for 609.

## Cost

None.

## What did not work

Nothing else was tried.
