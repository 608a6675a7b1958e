# 8704: Adding a rack of workers sets off false detours and evictions

State: open. Harm: stops. Found by the tester of the limits, a model.

## How it showed

64 new workers joined 192, on separate machines. In three runs that took 13 to 21 epochs and up to 25 evictions, and the alert was 7 to 31 s late. No link or worker had failed. One machine's eight new workers took one epoch.

## Cause

The workers come over 3 or 4 s and are gathered for 0.2 s, so epochs follow each other directly. A rank's count of silent ticks runs on through all of them. It complains of a new primary that has yet to take up its ranks, and is barred from that whole machine. This is from reading.

## Fix

None was tried. No silence should count against a primary until its epoch has been in force for the timeout, and newcomers should be taken in no faster than epochs settle.

## Test

None. Only separate machines have shown it. In the simulator, twelve workers that joined six took up to 12 epochs, and nobody was evicted. A delay of 80 ms did evict workers, but also without any newcomer, so that story shows something else.
