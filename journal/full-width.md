# Mild faults at the full width

## The question

With 4,096 ranks and 256 workers on separate machines, what does it cost when a rack retires, a rack joins, or one machine's link becomes slow?
Each may cost two epochs and no sound worker, and may delay the top alert no longer than cutting the same machines off.

One machine cannot say. A calm step of 4,096 ranks takes about 26 CPU seconds, 256 workers need about 100 GB, and 8704 has shown only on separate machines.
The smallest cluster with that width has 148 cores: 32 machines of three cores with eight workers each, 16 with 256 ranks each, and one for the analyst and the shared folder.
We borrow it once for the source before the fixes, and again whenever a batch of fixes is ready.

A second question needs the same machines: do the fixes hold in a flood with ten jobs, with 16,384 ranks, with cuts in one direction, and with skewed clocks?
