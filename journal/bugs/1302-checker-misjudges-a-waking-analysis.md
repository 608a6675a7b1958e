# 1302: The checker takes an analysis that has just woken for a suspended one

State: fixed. Harm: promise. Found by the simulator's seeds 2040377 and 2040388, at the commit that fixed [1201](1201-unserved-run-hides-a-hang.md). It is a false alarm of the check.

## How it showed

The checker reported a step as "skipped for a suspended analysis", since its reason said that this analysis was behind. Both seeds do so without the fix of [1051](1051-skip-blames-a-lower-priority.md) too.

## Cause

Steps are not decided in order. In seed 2040388, step 190 was offered while the analysis was still suspended. It then woke, and step 189 was refused because it was behind, which was true.
The checker sees only results. It finds `suspended` on both sides of step 189, and concludes that the suspension covered that step too.

The same happens the other way round. In seed 2640050, step 205 was promised just before the suspension, and steps 203 and 204 just after it. In seed 2000951, an offer from the time of the suspension lapsed after it.

## Fix

The simulator watches the scheduler, and notes the steps that are decided while an analysis is not suspended (`Invariants.awake`). The judge lets that analysis be blamed for those steps, and for no others.

A record of real processes cannot say when a step was decided, so it is judged as before. None has raised this alarm.

## Test

The four seeds are in `tests/simulated/jobs/test_crowds.py`, and `tests/unit/test_checker.py` shows that the excuse covers only its own step and analysis.

With a planted scheduler that blames a suspended analysis, the old rule finds 194 such skips in six seeds, and the new one finds all of them too.

## Cost

None.

## What did not work

The first fix noted only the steps that were first offered or passed after a waking, and so missed the last two seeds.

Excusing the last steps before an analysis wakes was not built. Offers reach up to 32 steps ahead, so the check would miss most short suspensions.

Nor was asking for the blamed analysis' own reason. A step that nobody gets has one reason for all equals, whether that is right or stale.
