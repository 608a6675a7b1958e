# 4209: State goes on after its input changed

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A gain goes from 1 to 100 between two batch jobs, and the sum goes on with both: `ok` 306, `since=0`, no `reason` at the restart. All seven ways show: one number in a 512 MiB table (executor/reads/fingerprints.py:108), a file that a `child` program reads, the `date`, a dangling `link`, a group's `package` that is edited and given a new version, the last of 1,100 files (`many`, protocol/restarts/reads.py:19), and a file that once `changed` during a run. Only the last two gave a warning, once, in the run before. The manual counts the date, and a file that changes during a run, as data, so those two are no bugs.

## Fix

| Form | Now |
|---|---|
| large | The whole file is hashed, with XXH3. Its fingerprint still begins with the old sample, so a state of format 4 agrees with it, and takes the full one over. |
| child | The observer hands itself on in `LD_PRELOAD` to each program that is started while it is on, also by `system`, `popen` or with an environment of its own. The program appends its paths to its parent's log. It opens that for each event, since it may close descriptors that it does not know. |
| link | A link that leads nowhere has a fingerprint of its own. |
| package | The code of a package that came from no index counts whatever its version. A new version from an index is still a library's upgrade, as K7 promises. |
| many | Beyond 1,000 files, a process counts each further one by all files with that ending in its folder. If the state's 1,200 entries still overflow, that is stored, and the next run starts afresh and offers `adopt`. |

Still not observed are a static binary's reads, a child's environment variables, a child Python's listings, and a program that the executor's own compiled code starts by `execl`.

## Test

`tests/unit/executor/test_reads.py` has the first three. The others are `test_an_installed_helper_counts_by_its_text_unless_an_index_has_a_new_version` and `test_the_last_of_very_many_files_is_compared_or_else_taken_for_unknown`. The test of packages used to assert that any new version goes on.

## Cost

Each process reads a large file through once, even if the step needs one number of it. A small library that a site builds from source resets the states that use it when it is upgraded. A state that reads a new input file in each step needs a `version` once it has read 1,200.

## What did not work

A child Python at first brought `pyvenv.cfg` and its other landmarks into the state, so a new environment would have reset it. They are left out by name.

The program's own file was at first not noted, since `subprocess` closes the log's descriptor just before it starts the program. A trial with a dozen programs showed that.
