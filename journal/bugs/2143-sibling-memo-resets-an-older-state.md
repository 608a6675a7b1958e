# 2143: A trial that fills a shared `nonlocal` memo resets an older state

State: open. Harm: lost. Found by the tester of the fixes to closures and memory. The fix of [2201](2201-nonlocal-tie-is-cut.md) caused it.

## How it showed

Two closures shared a memo, and `analyses` tried one of them. The other's state of 0.5.0 started afresh once, and said why.

## Cause

The trial now reaches the other function's memo, as it does in plain Python, so that function's digest has changed.

## Fix

The function has another value in its variable than 0.5.0 gave it, and only the analyst knows whether that matters. Making the old digest again would also let the states go on that 2201 and 813 have spoiled. No rule can do better: a memo and a changed setting are both a variable that the recipe has changed, and 0.5.0 saved the same digest for either. So it starts afresh once and says why, and `adopt` takes the old state up. The same now goes for a memo that a trial fills in a helper which 0.5.0 imported.

Nothing was built, since the two cases leave the same facts on disk. Refusing the restart until the analyst has chosen would keep the state too, but it would skip the run's steps meanwhile, and a restart never waits for a person.
The old state stays in the directory either way, so `adopt` can still be given at a later restart from that checkpoint.

## Test

The analysis `subfolder_memo` in `tests/cluster/campaign/test_recognition.py`. `test_a_state_of_0_5_0_goes_on_although_a_trial_fills_its_memo` there shows it, as an expected failure.
