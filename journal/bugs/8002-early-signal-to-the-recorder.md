# 8002: A recorder that gets SIGTERM before the workers leaves too early

State: partly fixed. Harm: lost. Found by the tester of the feed and of SIGTERM, a model.

## How it showed

The recorder had SIGTERM 2 s before the workers. It saved and ended, and the next cluster's sum lacked 19 accepted steps.

## Cause

It guessed from the root worker's flag whether the allocation was ending. It also took a reader that had been idle for 5 s for finished, although a last result might be on its way to it.

## Fix

After SIGTERM it saves whenever a state has moved. It leaves once no run is open or all workers retire, and every committed row, capture and state is on disk. See [the decision](../sigterm.md).

## Test

`test_a_recorder_that_is_told_first_saves_every_step_until_no_more_can_come` in `tests/cluster/campaign/test_sigterm.py`, and `tests/unit/campaign/test_termination.py`.

## Cost

SIGTERM alone no longer ends a recorder during a run, and it says so. SIGINT does. Until it leaves, it writes every state that it has time for.
A run that begins after a signalled recorder has left between runs has no recorder. That has no expected failure, since SIGTERM is meant to end a recorder between runs.

## Why the rest has no fix

A recorder that has the signal between two runs cannot tell a user who ends it from a batch system whose signal to the workers is a moment late. It has three choices, and none was built beyond the first.

| Choice | What it costs |
|---|---|
| Leave, and let the job go on. | If a run begins before the workers' own signal, its first steps are in no saved state. Later values name them. |
| Stay until the workers retire. | SIGTERM could never end an idle recorder, as the manual of 0.8.0 says it does. |
| Leave, and put the job to sleep. | The next run would get no analysis and no alert after a plain `kill` of the recorder, although the manual says that the job goes on. |

A fourth way would have the workers save a kept job by themselves once they all retire. That was not built: a worker would have to take the directory's lease, thin it out and write rows, which is a second recorder.

No recorder can do better. Up to its exit, a user's `kill` and an early batch signal give it the same facts, so it must act alike in both. If it leaves and the job goes on, as 0.8.0's manual has it, only the workers are left to save the next run.
So the fourth way is the only fix, and it is a new role for the workers and not a change of a rule. It has not been attempted.

Only the first of the three keeps what the manual promises, and it loses steps only if a run opens within the skew of the two signals. [9502](9502-a-recorder-that-is-signalled-as-it-starts-saves-nothing.md) has the signal that comes as a recorder starts.

## A crash that the new test found

In 2 of about 70 runs the recorder had saved everything, and then died of SIGSEGV. The kernel's log gave an address in `PyThreadState_New`, with no interpreter, in a second thread.
That fits uvloop's thread calling back after Python had ended, since the rows of skipped steps keep coming. The crash was not caught with a stack, so the thread is inferred.
Every command now stops that loop as its last exit handler. The test is `test_a_command_stops_its_background_loop_before_python_ends` in `tests/cluster/cli/test_startup.py`.
