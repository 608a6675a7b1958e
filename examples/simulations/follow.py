"""Follows the blob of any of the drift programs. Run: python follow.py ADDRESS"""

import sys

import tailrace

with tailrace.Client(sys.argv[1]) as client:
    job = client.submit({"blob": tailrace.alert(client.array("phi"), above=0.1)}, name="drift")
    for result in job.results("blob"):
        if result.status == "ok":
            print(f"t = {result.time:4.1f}  peak {result.value.peak:.4f} at {result.value.index}")
        else:
            print(f"step {result.step}: {result.status}")
