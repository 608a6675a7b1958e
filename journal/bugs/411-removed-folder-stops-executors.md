# 411: A worker starts no process once a folder is removed

State: fixed. Harm: stops. Found by the environment tester.

## How it showed

After the workers' temporary or current folder was removed, every later run was refused, while the status said `healthy`.

## Cause

`multiprocessing` reaches its fork server by a socket in the temporary folder, and calls `os.getcwd()` for each start. The error was suppressed, and reported as a process that had ended.

## Fix

`worker/execution/starting.py` holds the socket by an `O_PATH` descriptor, and dials it through `/proc/self/fd`, which works after the name is gone. A fork server that has to restart gets a new temporary folder.
A worker whose current folder is gone moves to `/`. Any other failure to start is reported with its error.

## Test

`test_executors_start_after_a_folder_was_removed` in `tests/cluster/worker/test_ordinary_process.py`. Both variants of the case pass.

## Cost

It uses two private attributes of `multiprocessing`.

## What did not work

Two ways were weighed and not tried. Restarting the fork server would restart every running executor. An abstract socket needs no folder, but any user of the machine could dial it and run code.
