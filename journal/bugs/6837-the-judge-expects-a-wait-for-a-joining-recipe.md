# 6837: The judge expects ranks to wait for a recipe that joins their run

State: fixed. Harm: promise, in the checks alone. Found by [the generator](../one-generator.md), with seed 93037 and `--on legs replacements`.

## How it showed

The judge said that steps 38 and 39 were accepted, and that the recipe of the top priority had no result for them. Nothing was lost: they were offered only to a stream, which got both.

## Cause

The run began under a version of the recipe that never finished compiling, so the recipe had no program in the first leg. A replacement came at that leg's end.
In the second leg, `wait_for_analysis` waited for the hung version until the replacement had a program. It then returned for the stream, and the replacement began 0.2 s later, at step 40.

That is the manual's rule for "a replacement or a new recipe that has yet to start": the job that it replaces goes on meanwhile, and ranks wait for it only after its 2nd, 4th, 8th redistribution and so on.
The judge assumed that some version always serves, so that a recipe owes every leg that the ranks have waited for.

## Fix

`_is_joining` in the judge excuses a step only if a replacement was submitted in the leg just before, and no version has any result for that step or an earlier one of the run, not even `skipped`.
Since the release's review, it also demands that no earlier version has had a first step in that run.
An accepted step that no analysis has used is still a violation, and so is any gap after the recipe's first result.

## Test

The seed passes. The product is unchanged.
