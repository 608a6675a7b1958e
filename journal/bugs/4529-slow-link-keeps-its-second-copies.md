# 4529: Slow link keeps its second copies

State: fixed. Harm: promise. Found by the tester `core`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A worker with a slow link is "relieved", but stays a standby, so a large state still waits for that link on every step. With 4 machines, a time average of 16 MB a second and one link at 1 MB/s, only 6 of 40 steps were accepted from 40 s after the fault on, with 0 ranks on that worker. If it dies instead, 39 of 40 are. Standbys are chosen before speeds are applied (scheduler/placement/assignment.py:246-251). operations.md admits that a hung worker keeps second copies, but not this cost of a slow link.

## Fix

Second copies leave a worker that gets no work, as long as the others hold them just as far apart and the jobs still fit (`_sparing_the_relieved` in `scheduler/placement/assignment.py`).
In the case 40 of 40 steps are now accepted. A worker that keeps half of its share or more also keeps its second copies ([at first any part did](../stragglers.md#moves-that-could-not-help)), and so does one of only two machines.

## Test

`test_a_worker_with_a_slow_link_gives_up_its_second_copies_too` in `tests/simulated/placement/test_capacity.py`.

## Cost

A placement does not say why a worker was relieved. So second copies also move off one whose tasks hang, and back afterwards.
