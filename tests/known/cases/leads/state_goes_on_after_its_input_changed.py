"""A gain goes from 1 to 100 between two batch jobs, and a sum goes on with both, with `since` 0 and no
`reason`.

G7, K7: states of different definitions never mix. So the first new value must start afresh or have a
`reason`, or the recipe must be refused. The argument says where the gain comes from:

large one number in a table of 512 MiB, which a step reads (the default) child a file that a step's child
program reads date the date, in a step. The second batch job runs in a time zone that is a day ahead. link
whether a link that leads nowhere is there package an installed package of the group's, edited and given a
new version many the last of 1,100 small files that a step reads changed a file that was once rewritten,
with the same number, during the first run

In the control a step reads the gain from a small file.
"""

import datetime
import struct
import time

from common import CONTROL, run
from extra import batch_job, np, rows, said, variant

TODAY = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=-12))).date()
GAINS = {
    "large": 'float(np.fromfile("table.bin", count=1, offset=1 << 20)[0])',
    "child": 'float(subprocess.check_output(["cat", "gain.txt"]))',
    "date": f"1 + 99 * (datetime.date.today() - {TODAY!r}).days",
    "link": '100 if os.path.lexists("flag") else 1',
    "package": "lab.gain()",
    "many": '[float(open(f"probes/{n:04}.txt").read()) for n in range(1100)][-1]',
    "changed": 'float(open("gain.txt").read())',
}
RECIPE = """
import datetime, os, subprocess, time, numpy as np, tailrace, lab

def scaled(u):
    return u[0] * (GAIN)

def analyses(arrays):
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, arrays["u"].apply(scaled, shape=(), dtype=float))}
"""  # noqa: E501


def provide(folder, gain):
    (folder / "gain.txt").write_text(str(gain))
    (folder / "probes/1099.txt").write_text(str(gain))
    with open(folder / "table.bin", "wb") as table:
        table.seek(1 << 20), table.write(struct.pack("d", gain)), table.truncate(512 << 20)
    (folder / "site-packages/lab.py").write_text(
        f"__version__ = '{gain}.0'\ndef gain():\n    return {gain}\n"
    )
    info = next((folder / "site-packages").glob("*.dist-info")).rename(
        folder / f"site-packages/lab-{gain}.0.dist-info"
    )
    (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: lab\nVersion: {gain}.0\n")
    (info / "RECORD").write_text("lab.py,,\n")
    gain > 1 and (folder / "flag").symlink_to("nowhere")


def case(folder):
    how = variant(*GAINS)
    (folder / "edge.py").write_text(RECIPE.replace("GAIN", GAINS["changed" if CONTROL else how]))
    (folder / "site-packages/lab-0.dist-info").mkdir(parents=True), (folder / "probes").mkdir()
    for n in range(1100):
        (folder / f"probes/{n:04}.txt").write_text("1")

    def data(step):
        if step == 3 and how == "changed" and not CONTROL:
            time.sleep(3), (folder / "gain.txt").write_text("1.0")
        return {"u": np.ones(8)}

    for gain, steps, zone in (1, range(6), "AAA+12"), (100, range(6, 9), "BBB-12"):
        provide(folder, gain)
        variables = {"PYTHONPATH": str(folder / "site-packages")} | ({"TZ": zone} if how == "date" else {})
        if not batch_job(folder, steps, data=data, variables=variables):
            return not CONTROL, "a fresh start, a reason or a refusal", said(folder)[-200:]
    found = rows(folder, "sum")
    is_mixed = found[8][:3] == ("ok", 306, 0) and not any(found[step][3] for step in (6, 7, 8))
    reasons = {step: row[3][:150] for step, row in found.items() if row[3]}
    return (
        not is_mixed,
        "300 since step 6, or a reason",
        f"(status, value, since) = {found[8][:3]}, with the reasons {reasons}",
    )


run(case)
