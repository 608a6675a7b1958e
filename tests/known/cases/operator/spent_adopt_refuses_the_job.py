"""An `--adopt` that is long over refuses the whole recipe once a purge has removed the other directory's
files.

campaigns.md: the option "does nothing at a later checkpoint, even once that state is gone". A scratch
purge removes old files and leaves their folders. The control removes the folders too.
"""

import shutil

from common import CONTROL, bridge_of, run, until
from extra import SUM, Cluster, batch_job, said


def case(folder):
    (folder / "edge.py").write_text(SUM)
    batch_job(folder, 0, 10)
    old = (folder / "kept").rename(folder / "old")
    option = "--adopt", f"sum={next(old.glob('states/step-9-*'))}"
    batch_job(folder, 10, 20, *option)
    shutil.rmtree(old) if CONTROL else [path.unlink() for path in list(old.rglob("*")) if path.is_file()]
    with Cluster(folder) as cluster:
        recorder = cluster.keep(*option)
        with bridge_of(cluster.address, dtype="float64", first_step=20) as bridge:
            assert until(lambda: recorder.poll() is not None or bridge.wait_for_analysis(1))
            return not recorder.poll(), "the job to start at step 20", said(folder).splitlines()[-1][:300]


run(case)
