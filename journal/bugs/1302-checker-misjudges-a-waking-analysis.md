# 1302: The checker takes an analysis that has just woken for a suspended one

State: open. Harm: promise. Found by the simulator's seeds 2040377 and 2040388, at the commit that fixed [1201](1201-unserved-run-hides-a-hang.md). It is a false alarm of the check.

## How it showed

The checker reported a step as "skipped for a suspended analysis", since its reason said that this analysis was behind. Both seeds do so without the fix of [1051](1051-skip-blames-a-lower-priority.md) too.

## Cause

Steps are not decided in order. In seed 2040388, step 190 was offered while the analysis was still suspended. It then woke, and step 189 was refused because it was behind, which was true.
The checker sees only results. It finds `suspended` on both sides of step 189, and concludes that the suspension covered that step too.

## Fix

None. No step was skipped for a suspended analysis.

## Test

None, since any change of the scheduler's timing moves such a seed.

## What did not work

Excusing the last steps before an analysis wakes was not built. Offers reach up to 32 steps ahead, so the check would miss most short suspensions.
