# 5034: Once the contact file's folder is removed, no hung worker is relieved and none retires (caused by the fix of 4520)

State: fixed. Harm: stops. Found by the tester `core`, a model.

## How it showed

The folder was removed from a healthy disk. Then one of three machines hung. No result came in 30 s, and the worker was still there 20 s after its SIGTERM. With no hang, a retiring worker also stayed for all 30 s, while the status said `healthy`. That is against O8, O4 and G8. It showed in 2 of 2 runs. The last release, `b4ebbfcf`, passes the same case, and so does the control, which empties the folder but leaves it.

## Cause

`check_writable` fails on a missing folder, although an append would work, since `link_file` makes the folder and its parents (scheduler/leadership/folder.py). `mend` does not make it either. So `log.is_stalled` holds for good, and `_should_regroup` makes no planned change until some crash forces an append.

## Fix

The leader makes the folder again, as [5033](5033-removed-folder-not-put-back.md) describes, and the log is then writable.

## Test

`test_a_leader_puts_back_a_removed_folder` in `tests/unit/scheduler/test_leadership_log.py`.

## Cost

A planned change waits up to 6 s after the removal.
