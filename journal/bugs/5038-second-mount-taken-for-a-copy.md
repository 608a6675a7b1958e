# 5038: A scheduler that is started through a second mount of the cluster's own folder erases it (caused by the fix of 4501)

State: fixed. Harm: lost. Found by the tester `core`, a model.

## How it showed

One machine saw the cluster's folder under two names, with two device numbers (an overlay in the case). A scheduler that was started under the second name said that the file was a copy, and began an empty cluster in the *real* log. The living scheduler exited, and all jobs were gone. That is against O2 (it refuses while the old one answers, and otherwise recovers everything). It showed in 2 of 2 runs. The last release, `b4ebbfcf`, refuses and goes on, and so does the control with a bind mount. A FUSE mount by `bindfs` erased the cluster in the same way. NFS under two server names was not tried.

## Cause

`is_copy` trusts `samefile`, which compares device and inode numbers (scheduler/leadership/succession.py). `serve` then leaves `check_vacant` out, and `claim` appends `emptied_by`. A mark that is written under one name and looked for under the other would tell.

## Fix

A folder is a copy only if a mark that the scheduler makes in it does not show under the original's name.

## Test

`test_a_second_mount_of_the_folder_is_no_copy` in `tests/unit/scheduler/test_leadership_log.py`.

## Cost

A restarted scheduler makes and removes an empty file.
