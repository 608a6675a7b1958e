# 938: After `chmod 640`, a restart strands the ranks

State: fixed. Harm: stops. Found by the operator's tester.

## How it showed

A restarted scheduler silently made a new token, since others could read the file. After the next worker's crash, the simulation skipped every step.

## Cause

Ranks that still heard a worker never read the file again, so every new link of theirs was rejected.

## Fix

The token still changes, and the log says so. The cluster stays the same ([110](110-slow-clock-scheduler.md)). A process whose handshake is rejected reads the file again, and dials with what it finds.

## Test

`test_a_contact_file_that_others_could_read_hands_on_the_jobs_but_not_the_token` in `tests/cluster/test_succession.py`. The case passes.

## Cost

None measured.
