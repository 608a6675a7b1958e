# 7140: A new cluster runs kept recipes that another user may have written

State: fixed. Harm: hole. Found by the tester of a cluster's replacement, a model.

## How it showed

A cluster was killed, and its folder was opened with `chmod -R a+rwX`. The next scheduler took on the recipes, though it gave up the token for the same reason. It did so too when their file belonged to another user.

## Cause

The file is made with mode 600 in a folder of mode 700, and the reader relied on that. The log checks only who owns the folder.

## Fix

The scheduler checks the file that it has opened. It leaves out one that is not its own, or that its group or others may write, and warns.
That holds whatever the folder's mode, since a file that somebody puts there is that user's.

## Test

`test_a_file_that_another_user_may_have_written_is_left_out_with_a_warning` in `tests/unit/scheduler/test_kept_recipes.py`.

## Cost

After a harmless `chmod -R g+w`, the recipes must be submitted again on the next cluster.
