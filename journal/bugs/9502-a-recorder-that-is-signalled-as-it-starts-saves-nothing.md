# 9502: A recorder that gets SIGTERM as it starts saves nothing

State: fixed. Harm: lost. Found by the tester of the fixes for saved states, a model.

## How it showed

New workers took a kept job up, and accepted steps at once. Four seconds later they and the new recorder had SIGTERM. The recorder had yet to say `Recording job`, and died of the signal.
The state lacked 19 accepted steps, and every later value named them. On a very busy machine the recorder began up to 7 s after the job.

## Cause

The job goes on without its recorder. That handles SIGTERM only in `Keeper.run`, after it has loaded the recipe, read the directory and had the cluster's answers.

## Fix

`submit --keep` notes SIGTERM from its first line on (`net/system/sigterm.py`). The signal cuts short the loading of the recipe, the wait for a cluster and the submit.
The command then submits nothing. If a worker answers and the directory's job is awake, it records that job as it is, like any recorder that has had the signal. Otherwise it ends at once, as it did before.

Whether a cluster is there is a fact about its workers. The scheduler has usually had the same signal, and a stand-in is just taking over, so its silence says nothing. The workers' addresses are in the contact file's log.

A pool's recorder had the same gap, but its agent starts it again. It now notes the signal in the same way.

## Test

In `tests/cluster/test_replacement.py`:

- `test_a_recorder_that_is_signalled_as_it_starts_saves_the_steps_of_a_job_that_goes_on` was the expected failure.
- `test_it_does_so_on_a_new_cluster_whose_scheduler_has_just_died` is the tester's case. The process that loads the recipe gets the signal too.
- `test_sigterm_ends_a_starting_recorder_that_has_nothing_to_save` has the commands that must still end.

## Cost

SIGTERM no longer ends a starting `submit --keep` while its job runs, and takes effect only after the command's imports. Ctrl-C ends it at once. That late recorder does not run `--notify`.
A signal that comes while Python itself starts, before the command's first line, still kills it. So does any signal to a script that has yet to start the command.

## Options that lost on paper

- **Let the start go on after the signal.** It would submit or replace a job that then has no recorder. A slow file, or the wait for a first step that retiring workers never offer, would use up the time until the kill.
- **Interrupt the command anywhere, and then record.** An import that is cut short cannot always be repeated, and a lease that is half taken would keep the command's own second try out.
