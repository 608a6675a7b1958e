"""The Python rank of benchmarks.moments. Arguments: DTYPE ADDRESS RANK RANKS NZ STEPS PERIOD_US."""

import sys
import time

import numpy as np

import tailrace


def resident_kib():
    with open("/proc/self/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmRSS:"))


def main():
    dtype, address = sys.argv[1:3]
    rank, ranks, nz, steps, period_us = map(int, sys.argv[3:])
    shape = 32, 24, nz, 32, 16
    f = np.resize(np.arange(1, 8, dtype=dtype), shape)
    before_kib = resident_kib()
    block = tailrace.Block((32 * ranks, *shape[1:]), (32 * rank, 0, 0, 0, 0), shape, dtype)
    with tailrace.Bridge(address, rank=rank, size=ranks, arrays={"f": block}) as bridge:
        bridge.wait_for_analysis(120)
        cpu_s = time.process_time()
        for step in range(steps):
            f.flat[0] = step
            began = time.perf_counter()
            bridge.put({"f": f}, time=step)
            stall_s = time.perf_counter() - began
            time.sleep((period_us - time.time_ns() // 1000 % period_us) / 1e6)  # All ranks wake at once.
            print(stall_s, -cpu_s + (cpu_s := time.process_time()))
        totals = bridge.statistics()
        print(totals.sent_bytes, totals.buffer_bytes, resident_kib() - before_kib)


if __name__ == "__main__":
    main()
