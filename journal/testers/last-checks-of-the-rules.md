# The last checks of the rules that replaced the guesses

The lead, a model, ran these. `66232e44` is the last commit that changes the source.

- On that source, `python -m tests.promises` kept every promise in all 30 checks, with fresh seeds, side by side on an otherwise idle machine. It ran once.
- `.ci/run` passed whole in a fresh clone of it. A second run failed one test, `test_a_job_between_two_legs_keeps_retiring_workers_until_its_run_ends`.
  It held a later leg's compile by a gate in the recipe, which a later leg no longer runs, so it had been passing by a race. The gate is now in an operand's copy, and the test also asserts that it holds. `test_a_leg_that_ends_before_a_job_is_compiled_is_skipped_and_keeps_its_lags` had the same flaw, and got the same repair.
- [The earlier cases](cases-after-exact.md) ran before the testers' later fixes. Only 43 of them ran again afterwards.
- [The changed tests](changed-tests-after-exact.md) were checked up to `ca142081`.

## What nobody else has checked

- The reviewer's own edits, two of which relax a check to match the rule for candidates.
- The lead's repair of those two tests.
- The lead's last change to that rule (5565), and the story in `test_parents.py` that now starts afresh because of it.
- No tester has tried the fixes of 5121, 5565, 6320, 6322, 6323, 6360, 6361, 6400 to 6403, 6440, 6460 and 6461.

## Leads without a number

- Two breaks put no `reason` in a result. Values for single blocks stay those of the first leg, and an undecided restart of a recipe without states warns only in the recorder's log.
- With the old job cancelled right after its replacement's submit, two steps once went unanalysed although `wait_for_analysis` had returned true. The average named the gap.
- A last leg that the cluster never took up has `missed` rows, but no lines in `watch`.
- `tailrace plan` takes step 0 by default if the only run in the list of states is forgotten.
- The generator found both of its bugs in the product where replacements meet legs, and has played only a few hundred seeds. It draws no batch job that goes unseen, so it cannot find 5121.

## What we would do differently

Two cured wrong answers came back because their tests were deleted or inverted with the guess that they seemed to assert. Only the reviewer saw that. So start the review of changed tests with the first deletion, and not after the last.
