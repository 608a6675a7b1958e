# 4526: Waiting simulation takes all files

State: fixed. Harm: stops. Found by the tester `stress`, a model.

## How it showed

With `ulimit -n 256`, a second simulation of 700 ranks that only waited for its turn took all the files of two workers. None of 4 new `tailrace watch` saw the first run's alert in 25 s, and the workers logged about 20 tracebacks a second.
After the first fix its test still failed once on a busy machine: a new client got no answer from the scheduler for 60 s, while the worker logged `Too many open files`.

## Cause

- Waiting ranks kept their links with no bound.
- The first fix judged a rank by its `Join`, but a link holds a file from the moment at which it is accepted. 300 links that say nothing reproduce that every time.
- By the code, a rank that was sent away dialled again within 0.4 s, and meanwhile kept asking the scheduler for other workers. That is the likely reason why the client got no answer. We did not measure it.
- Several looks into `/proc` need a file, and their `OSError` ended the worker's tick.

## Fix

`worker/ingest/door.py` owns the listening socket. With fewer than 128 free files, it lets in 32 unknown links at a time, and the others wait in the kernel's queue. While it is shut, a link that has been silent for a second gives way.
A rank of another run is then told why it is sent away, and tries the next worker 3 s later. No look into `/proc` ends a tick.

## Test

In `tests/cluster/worker/test_ordinary_process.py`: `test_a_simulation_that_waits_for_its_turn_leaves_files_for_the_present_run`, and the two tests after it.

## Cost

A simulation forms its run only if the workers can hold all its ranks beside those 128 files. A worker that is short of files takes at most 320 new links a second in a burst.

## What did not work

Hanging up on the oldest unknown link, with no queue, was not built. In a burst it would also drop peers and the present run's ranks.
