# 8103: A retirement leaves one copy beside a benched worker

State: fixed. Harm: lost. Found by the tester of the clients' record, a model.

## How it showed

Of three machines, one was back from a short pause and sat out its hold-down. The second got SIGTERM, handed everything to the third, and left. The third then crashed, and every result and state was gone.

## Cause

`who_is_benched` benched the retiring worker first. It then judged the held-down worker by the sealed placement, which still had two machines, and kept even a needed one out for 3 s.

## Fix

If a retirement would leave a single failure group, a held-down worker of another is recalled at once. If its last two returns came to nothing, the retiring worker serves on until that wait is over.

## Test

`test_it_leaves_two_copies_though_the_second_holder_was_lost_a_moment_ago` in `tests/simulated/recovery/test_leaving.py`, and `test_a_retirement_leaves_two_machines_if_a_flapping_worker_is_the_second` in `tests/unit/scheduler/test_membership.py`.

## Cost

A flapping worker may cost up to two more epochs during a retirement.
