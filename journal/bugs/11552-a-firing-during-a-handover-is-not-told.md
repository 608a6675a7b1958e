# 11552: A watch that begins just after a replacement misses the old job's last firings

State: open. Harm: untold. Found by the tester of the fixes, a model.

## How it showed

An alert was replaced with `--replace`, and `watch --notify` was started. The old job still had the steps that were promised to it, and fired on one of them. The only notice was `closed`.
The same happened when `submit --keep --notify --replace` was killed and run again in that time. Each showed in at least 5 of 5 runs, and not when the command had been there since before the replacement. `ceb5a862` has both too.

## Cause

`follow` in `cli/watch.py` begins with the latest job of the name, and follows only its successors. The job before it keeps about 6.5 s of steps, which take far longer if the simulation slows down, and any backlog. No fix has been tried.

## Test

`firing_during_a_handover.py` in `tests/known/cases` is an expected failure. Its argument `recorder` shows the second story.
