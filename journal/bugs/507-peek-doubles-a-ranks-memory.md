# 507: A peek doubles a rank's memory

State: partly fixed. Harm: stops. Found by the clients' tester.

## How it showed

A peek at ten numbers doubled the memory of a rank that put 48 MB a step.

## Cause

A piece that grew by 40 bytes got a new pool, which stocked four buffers at once. The old pool was a cycle of references, so its buffers stayed until a garbage collection.

## Fix

There is one pool, which is resized. It counts old buffers, and frees each as it comes back. New buffers have up to 1 MiB to spare, so a small job replaces none. The case peaks at 212 MB, within its 234.

What remains: when a large job makes the piece grow while all four buffers are in use, a fifth exists for the moment of each exchange. A vote promises a buffer, so the old one cannot go first.
Steps that were promised before such a job keep their smaller buffers until they expire, beside the four. `statistics().buffer_bytes` leaves those out, as it always has.
A rank also keeps the layout of every combination of jobs that it has cut, which is large only for thousands of probes.

## Test

`test_a_change_of_the_contract_replaces_one_buffer_at_a_time_and_a_peek_none` in `tests/unit/bridge/test_rank.py` counts the living buffers.

For what remains, `test_a_rank_holds_no_fifth_buffer_while_its_piece_grows` in `tests/unit/bridge/test_rank.py` is expected to fail.
It shows the fifth buffer.

## Cost

A sixty-fourth of each buffer, and 1 MiB at most, but never beyond `buffer_bytes`.

## What did not work

Waiting for a free slot before the exchange was not built. A simulation that waits for the new job would never free one.
Counting the old buffers in `buffer_bytes` showed 120 bytes over an exact budget in an existing test. The scheduler would have to start the job later to avoid that, which was not built.

Growing a buffer in place was rejected on paper. Spare address space for each buffer would count against `ulimit -v` for the whole run.
Moving the old buffer's pages into the new one with `mremap` would race with a `put`, which takes no lock.
