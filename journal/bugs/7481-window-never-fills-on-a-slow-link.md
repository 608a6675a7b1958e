# 7481: A window or a spectrum never fills on a link that is too slow

State: open. Harm: promise. Found by the tester of the promises, a model, in the same record as [7480](7480-lower-job-turns-sums-into-elements.md).

## How it showed

A rank puts 8 MiB four times a second, on links of 50 Mbit/s, and a job has a window of four steps. After the first skip, the job got single steps with four or five skips between them, and never another value.
The reference says that a priority with a window skips in stretches under overload, so that the window can fill. `spectrum(length=4)` fares the same. The window does so in 0.7.0 too.

## Cause

This comes from reading alone. `_find_room` in `scheduler/flow/offering.py` waits until the priority's own backlog has room for a stretch. Here the ranks' buffers and links are what runs out, and each step is refused by itself.

## Options

None was built. Choose fewer steps, as with `x[::8]`, or reduce the field in a way that the ranks can.

## Test

`skips_on_a_slow_link.py window` in `tests/known` is an expected failure. Its control passes.
