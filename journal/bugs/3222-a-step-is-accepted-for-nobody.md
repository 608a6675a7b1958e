# 3222: A step is accepted for a new job that then starts after it

State: partly fixed. Harm: promise. Found by the record tester.

## How it showed

In `tests.promises.soak`, all twelve ranks were told `accepted` for a step that every running analysis skipped. A job of a higher priority was starting, and its first result came six steps later.

## Cause

The running job was behind, and had no room for the step. The new job's invitation was its only offer, and so admitted it.
While the ranks voted, the running job caught up, and was promised steps beyond the invitation. A new job starts after all that a lower one was promised without it, so it gave up the steps that it had been invited to.

## Fix

A priority that lacks a step of an open invitation is promised nothing beyond that invitation (`Round._horizon`).

From the code, it can still happen if a third job gets such a promise meanwhile: one that keeps up, and does not ask for that step because of its stride. Nobody has seen that.
Holding such a job back too would let a lower priority's overload cost it steps.
Letting the new job keep its invited steps would owe it the third job's step as well. If that offer were late or had no room, equals would get different verdicts.
Each breaks a guarantee, while the present fault does not: the step was offered to an analysis, which is all that guarantee 3 says. So it stays.

## Test

`test_a_new_job_uses_the_step_that_was_admitted_for_it_alone_though_a_lower_one_catches_up` in `tests/unit/scheduler/test_admission.py`.

For what remains, `test_a_new_job_uses_its_invited_steps_though_a_third_job_is_promised_a_later_one` beside it is an expected failure. It confirms the reading of the code, and passes if the third job's next step is far off.

## Cost

A job that is already skipping gets its later offers one vote later, while a higher job starts.
