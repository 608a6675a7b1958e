# 10202: The manual asks for too few open files

State: fixed. Harm: stops. Found by the tester of the limits, a model.

## How it showed

With 256 workers, one had about 800 open files at most changes of the workers, and 1,161 in a run of epochs. The manual asked for twice the number of workers.

## Cause

The manual's figure was wrong, and nothing leaks. A worker that sends large values to all others dials two links to each, one for small messages and one for large ones. If the peer dials at the same moment, its own links come on top.
At the full width we counted 16 outgoing links to each other machine of eight workers, up to 8 or so incoming ones, and the ranks' links.

## Fix

The manual now asks for four files for each worker, 256 more, and the ranks' links.
The first correction left the ranks out, and so was too low for a worker with over about 70 of them. On real processes, 16 more ranks on each of two workers took 48, 64 and 80 more files with one, two and three priorities.
No promise has a number of files, and the old figure was only advice on sizing, so the manual was the thing to mend. `UPGRADING.md` tells operators. A worker already raises its soft limit to the hard one.

We did not make the links fewer. Heartbeats must not wait behind large values, and dropping one of two crossed links would have to move the messages on it.

## Test

`tests/simulated/placement/test_open_files.py` holds a calm cluster's links to the manual's figures for workers and ranks. It fails without the term for the ranks. It does not cover the peak in a run of epochs.
In the simulator, a worker that gathered a value from 63 others had 136 links at most through a rack's arrival.
