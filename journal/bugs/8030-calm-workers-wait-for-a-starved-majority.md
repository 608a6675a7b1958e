# 8030: If most workers are starved, the calm ones wait for them

State: open. Harm: stops. Found by the reader of the journal, a model.

## How it showed

[The design of the excuses](../excuses.md) admits it. With 128 to 256 ranks and one starved machine, [a tester](../testers/links.md) saw alerts take 20 to 33 s, against 3 to 13 s in 0.7.0. The other cores were full too, so those runs prove nothing.

## Cause

A busy worker is excused while it has lost at most about twice the median worker's ticks (`protocol/lateness.py`). If most are starved, the median is too.

## Fix

There is none. The rule has to tell a starved majority from a cluster that is busy as a whole, which must keep its workers.
[Timeouts that follow mistakes](../patience.md), with no excuses, were built and tried. With turns of 16 s they computed 20, 80 and 87% of the steps in place of 37, 24 and 18%. With turns of 3 s they computed fewer, and took up to 17 epochs.
No rule for silence can be quick here. Three of five workers include both holders of some data, and a side that may itself be cut off waits for 16 s.

## Test

`test_calm_workers_go_on_without_the_others_if_most_stay_seconds_late` in `tests/simulated/recovery/test_pulses.py` is an expected failure. It starves three workers of five, and passes with two.
