# 5548: A package's list of settings that starts empty is not compared, and the workers silently use their own (4613 again, from da10b4b0)

State: fixed. Harm: wrong. Found by the tester `launches`, a model.

## How it showed

A small installed package has `GAINS = []`, and fills it at import by `set_gains(1.0)`. The script calls `set_gains(100.0)`. The result is `ok` 8, where the script gives 800, in 2 of 2 runs (L8). In the control the list starts as `[1.0]`, and the job is refused by name. b4ebbfcf gives 8 too. language.md now names this exception, but the answer is still wrong.

## Cause

By reading: `settings_behind` leaves out every list that starts as `[]` and that the package writes to, even if it holds only numbers and the function's result depends on them.

## Fix

A list that holds a number is no registry. A list of names that starts empty still passes for one, which belongs to what is left of 4613.

## Test

`test_a_list_of_numbers_is_no_registry_though_it_starts_empty` in `tests/unit/executor/copies/test_settings.py`.

## Cost

None.
