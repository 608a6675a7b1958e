"""Logs this machine's load, stolen time and the most files that one process has open, every two seconds."""

import contextlib
import json
import os
import sys
import time
from pathlib import Path

import psutil

log = Path(sys.argv[1])
out = log.open("a", buffering=1)
while True:
    t = psutil.cpu_times_percent(2)
    files = 0
    for pid in psutil.pids():
        with contextlib.suppress(OSError):
            files = max(files, len(os.listdir(f"/proc/{pid}/fd")))
    out.write(
        json.dumps(
            {
                "at": round(time.time(), 1),
                "busy": round(100 - t.idle - t.steal),
                "steal": round(t.steal),
                "files": files,
                "free": psutil.virtual_memory().available >> 20,
            }
        )
        + "\n"
    )
