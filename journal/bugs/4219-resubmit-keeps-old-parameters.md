# 4219: Resubmit keeps old parameters

State: fixed. Harm: wrong. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

On a standing cluster, the same `submit --keep` after a recorder that ended well silently goes on with the old job although a file that the recipe reads at its top has changed. The factor went from 1 to 1000, and step 10 is recorded as 10, `ok`, with no word. A mere comment in the recipe gets a refusal. Only the text's digest is compared, not the inputs that were just observed (cli/submit.py:238). 0.6.0 has it too.

## Fix

`recording.json` now keeps two digests beside that of the text: one of what the file read as it ran, and one of the values that it made. The command goes on with the running job only if one of them is the same, which is the rule for states too. Otherwise it refuses, and names `--replace`, as for an edited text.

## Test

`test_the_same_command_does_not_go_on_with_a_job_whose_file_has_read_something_else` in `tests/cluster/campaign/test_recognition.py`.

## Cost

`recording.json` has one more key. On a standing cluster, a recipe whose functions hold a value such as `SLURM_JOB_ID` now needs `--replace`.

## What did not work

The stored text has a digest of its inputs already. But it is written before a submit that may be refused, so a second try would have gone on in silence. The test tries twice.
