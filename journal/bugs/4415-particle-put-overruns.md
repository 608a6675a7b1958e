# 4415: Particle put overruns

State: open. Harm: promise. Found by the tester `clients`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`put` takes 0.19 to 0.47 s of its own thread's CPU time against the bound of 0.2 s, for 12 million particles in a structured array (64 bytes each), a box selection and four float32 columns. The 192 MB compared and the 192 MB copied are each checked alone against the limit, and neither strides nor fresh pages count (bridge/particles/cutting.py:124-127). The machine was busy, which may raise CPU time too.

## Fix

None was tried. Pricing strides, or giving up at a deadline, would keep the bound only by failing accepted steps that are analysed today. A copy that passes over a structured array once would fail none.

## Test

`tests/known/cases/clients/particle_put_overruns.py`, as an expected failure.
