# 4302: Ctrl-C during a save destroys the previous one

State: fixed. Harm: lost. Found by the tester of the part `backup`, a model.

## How it showed

Ctrl-C as `job.save` wrote `states.json` left a list that named only the new state, and a directory that had only the old one.

## Cause

Cancelling a task does not stop its thread. The clean-up removed the new folder by the old list, while the thread went on and committed the new list.

## Fix

A save's calls to the disk all go through `_on_disk`, which waits for its thread before it lets a cancellation through.

## Test

`test_an_interrupt_as_the_list_is_written_leaves_a_whole_save` in `tests/cluster/campaign/test_failed_saves.py`. `test_an_error_at_any_change_leaves_the_old_save_or_the_new` there fails each of a save's syncs, renames and new folders in turn.

## Cost

None.

## What did not work

Making the save synchronous was considered. The simulator runs it on an event loop of its own, so it stayed a coroutine.
