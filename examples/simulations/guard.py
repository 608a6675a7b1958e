"""Halts drift.f90 if it blows up. Run: python guard.py ADDRESS"""

import sys

import tailrace

with tailrace.Client(sys.argv[1]) as client:
    peak = abs(client.array("phi")).max(axis=(1, 2))
    job = client.submit({"halt": tailrace.steer("halt", ~(peak < 10))}, name="guard")  # NaN halts it too.
    for result in job.results("halt"):
        if result.status == "ok" and result.value:
            print(f"step {result.step} has blown up")
            break
