"""When `put` should wait, judging by the steps before."""
