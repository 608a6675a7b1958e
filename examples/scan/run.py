"""Runs the whole scan on this machine, into ./results and ./flux.png. Run: python run.py [DRIVE...]"""

import subprocess
import sys
from pathlib import Path

from plot import plot

import tailrace

HERE = Path(__file__).parent
drives = sys.argv[1:] or ["0.8", "1.0", "1.2", "1.4", "1.6", "1.8"]

with tailrace.LocalPool(members=4) as local, tailrace.Pool(local.address) as pool:
    submit = [
        sys.executable,
        "-m",
        "tailrace",
        "submit",
        local.address,
        HERE / "flux.py",
        "--keep",
        "results",
    ]
    subprocess.run(submit, check=True, stdout=subprocess.DEVNULL)
    print(f"`tailrace status {local.address}` shows how the scan is going.", flush=True)
    members = [
        subprocess.Popen([sys.executable, HERE / "member.py", local.address, drive]) for drive in drives
    ]
    exit_codes = [member.wait() for member in members]
    if any(exit_codes):
        sys.exit("A member has failed.")
    plot(pool)
