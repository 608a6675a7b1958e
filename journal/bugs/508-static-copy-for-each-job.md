# 508: A rank keeps a copy of its static arrays for each job

State: fixed. Harm: stops. Found by the clients' tester.

## How it showed

With six jobs that read a mesh of 48 MB, a rank held seven copies of it.

## Cause

The rank kept each job's piece, to offer it again in later epochs.

## Fix

It keeps only the piece's description, and drops the payload once the primary has it. If a primary asks for it, it is cut again. No further piece is cut while 4 MiB are on their way.
The case holds 259 MB, within its 330.

## Test

`test_a_rank_holds_one_jobs_static_piece_at_a_time_and_cuts_it_again_when_asked` in `tests/unit/bridge/test_rank.py`. It also found [882](882-static-piece-not-offered-again.md).

## Cost

Large static pieces of several jobs leave one after another, with a round trip between them. See [1062](1062-static-pieces-wait-for-the-gil.md).
