"""The Python rank of benchmarks.languages. Arguments: ADDRESS NX NY NZ STEPS PAUSE_US."""

import sys
import time

import numpy as np


def usage():
    with open("/proc/self/status") as status:
        sizes = [float(line.split()[1]) for line in status if line.startswith(("VmRSS:", "RssAnon:"))]
    return np.array([time.perf_counter(), *sizes])


def main():
    *shape, steps, pause_us = map(int, sys.argv[2:])
    x = np.full([length + 4 for length in shape], -1, np.float32)

    before = usage()
    import tailrace

    block = tailrace.Block(shape, (0, 0, 0), shape, "float32")
    bridge = tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"x": block})
    print(*usage() - before)

    bridge.wait_for_analysis(60)
    for step in range(steps):
        x[3, 4, 5] = step + 1
        began = time.perf_counter()
        receipt = bridge.put({"x": x[2:-2, 2:-2, 2:-2]}, time=step, wait=None if step % 2 else False)
        stall_s = time.perf_counter() - began
        time.sleep(pause_us / 1e6)
        receipt.wait(60)
        print(step % 2, ["accepted", "skipped", "pending"].index(receipt.status), stall_s)
    bridge.close(60)


if __name__ == "__main__":
    main()
