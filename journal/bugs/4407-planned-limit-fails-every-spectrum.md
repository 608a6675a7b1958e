# 4407: Planned limit fails every spectrum

State: open. Harm: lost. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A plain power spectrum, `(abs(np.fft.fft2(u))**2).mean(axis=1)` on two ranks of the brief's 48 MB, has every step `accepted` and then `failed` with MemoryError, on workers with 25% more than the 465 MB that `tailrace plan` names. `submit` takes it, and it has no function of the analyst's own. At the planned limit `rfft`, `fft` across ranks and `np.unwrap` do the same. The plan counts no value that is "used at once", though its size is known (graph/compile/uses.py:35-60), while the executor is capped at 30% of the limit (executor/process.py:96-101). Not the known overrun of a first step: no step ever succeeds.

## Fix

None has landed.

## Test

`tests/known/cases/stress/planned_limit_fails_every_spectrum.py`, as an expected failure.
