# 8017: What an import has read changes silently

State: partly fixed. Harm: wrong. Found by the tester who read the journal, a model.

## How it showed

A module of `import_on_workers` held `np.memmap(path)`, whose default mode allows writing. After an edit a sum went 1, 2, 3, 103. With an environment variable, a value went from 1 to 100 when the workers were replaced. All were `ok`, with no `reason`.

## Cause

The pins left out variables, and an executor did not watch files that were open for writing, or mapped and closed.

## Fix

A file that is mapped counts as open, so its edit fails the steps as that of any pinned file does.

Variables and writable files are pinned too, but may vary for good reasons: workers differ in `SLURM_PROCID`, and steps may write their output to such a file. So they fail no step. The first value after one has varied names it in its `reason`, once in a run.
That is only a warning, and the value still changes within the run, so this part stays open.

## Test

`test_an_edit_of_a_file_that_the_import_keeps_open_for_writing_is_named`, `test_so_is_a_variable_that_a_new_import_finds_changed` and the third case of `test_no_step_sees_an_edit_through_a_file_that_the_import_has_kept_open`, in `tests/cluster/own_code/test_pinned_imports.py`.
`test_an_edit_of_a_file_that_the_import_keeps_open_for_writing_changes_no_value` there shows what is left, and is an expected failure.

## Cost

A module that reads a variable in which workers differ, or whose steps write to a file that it has opened with `r+`, gets one `reason` in each run.

## What did not work

Failing those steps was rejected on paper, since `import_on_workers` is the manual's way to keep a file open.
