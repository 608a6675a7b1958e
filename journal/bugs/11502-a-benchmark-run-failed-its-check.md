# 11502: One run of the main benchmark failed its check of the answers

State: open. Harm: wrong. Found by the lead, while timing the release.

## How it showed

`python -m benchmarks.live --pin --json --shape L --steps 6 --warm 2 --period 2` exited with 1 in one of seven runs of `d30b32c6`, with no message and after the usual time. It does that when its checker objects to an answer.
The lead's script threw that run's output away, so its seed and the objection are lost. 0.8.0 passed its seven runs.

## Cause

It is unknown, and may lie in the product or in the checker. Forty further runs with new seeds passed, with a worst error of 8.8e-8, and so did six runs that were overloaded on purpose.

## Test

It has none, since it did not show again.

## What did not work

The checker had one false alarm. Of two equal peaks it wanted the last, where an alert names the first. A forced tie failed in the same silent way, twice, and passes now that the checker is mended.
But by calculation such a tie comes in about one run of 2,600, so it is not a likely explanation.
