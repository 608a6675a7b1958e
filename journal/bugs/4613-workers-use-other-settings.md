# 4613: Workers use other settings

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After `lab.GAMMA = 1.4` on an installed package the result is `ok` 1.5 for 2.5. With `import`, a module of mine whose import configures a library gives 0.3333 for the script's 0.33. Installed modules travel by name, and copied ones are not run (executor/copies/ownership.py:46). The changelog admits both. 0.6.0 gets both right.

## Fix

None has landed.

## Test

`tests/known/cases/leads/workers_use_other_settings.py`, as an expected failure.
