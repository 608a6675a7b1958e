# The figures of 0.9.0

[Small steps](small-steps-0.9.md) has the runs in which each change to their delays was timed by itself.
