# A rank's sums have a native thread

This changes one row of [sums-after-put.md](sums-after-put.md): the thread.
