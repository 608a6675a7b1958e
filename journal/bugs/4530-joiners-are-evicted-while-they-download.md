# 4530: Joiners are evicted while they download

State: fixed. Harm: promise. Found by the tester `core`, a model.

## How it showed

With a table of 150 MB in the recipe, links of 1 Gbit/s and 8 joiners, there were 32 evictions in 70 s with no fault. Only 2 to 4 of 10 workers served at the end.

## Cause

A joiner was given work first, and the documents afterwards. Its peers missed it meanwhile, which ended the epoch. The seal waited behind the document on the same link, and its report was due in 0.8 s.
The scheduler then hung up, and the download began again.

## Fix

- A new worker gets large documents *before* it joins, from a serving worker, while the epoch goes on (`scheduler/membership/applicants.py`).
- A worker that is in the middle of a message from the scheduler says so, with `Downloading`. Neither end then takes the other for silent. That covers a large job which is submitted to workers that already serve.

## Test

The first two tests of `tests/simulated/recovery/test_large_transfers.py`. In one run of the tester's case nobody was evicted, all 10 workers served, and no step was skipped.

## Cost

A failover that meets a large submit now waits for the download, for up to 30 s. A worker that needs longer is still evicted, and when it returns it is not treated as new.

## What did not work

At first only the scheduler was made patient. In the test of a large submit, the root of the relay tree then gave up its own link after 7.5 s, because the run state that it was owed lay behind the document.
