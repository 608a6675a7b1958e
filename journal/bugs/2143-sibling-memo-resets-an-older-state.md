# 2143: A trial that fills a shared `nonlocal` memo resets an older state

State: open. Harm: lost. Found by the tester of the fixes to closures and memory. The fix of [2201](2201-nonlocal-tie-is-cut.md) caused it.

## How it showed

Two closures shared a memo, and `analyses` tried one of them. The other's state of 0.5.0 started afresh once, and said why.

## Cause

The trial now reaches the other function's memo, as it does in plain Python, so that function's digest has changed.

## Fix

None was tried. The old digest would have to be recognised by opening the recipe with its ties cut. That would also let the states go on that 2201 has spoiled.

## Test

`test_an_earlier_releases_state_goes_on_though_a_trial_fills_a_shared_memo` in `tests/unit/campaign/test_leftovers.py` is expected to fail.
