"""One process of a LocalCluster. It ends when its parent does, however that happens."""

import json
import logging
import os
import select
import shutil
import signal
import sys
import threading
from importlib import import_module
from pathlib import Path

from tailrace.errors import ClusterError

CHECK_S = 0.5


def _end_with_parent() -> None:
    """The parent's pipe closes at once, but only if the parent has left no forked child with a copy of it."""
    while os.getppid() == parent and not select.select([0], [], [], CHECK_S)[0]:
        pass
    shutil.rmtree(folder, ignore_errors=True)
    os.killpg(0, signal.SIGKILL)


parent = os.getppid()
role, options, folder = sys.argv[1], json.loads(sys.argv[2]), sys.argv[3]
if "contact_file" in options:
    options["contact_file"] = Path(options["contact_file"])
logging.basicConfig(
    level=os.environ.get("TAILRACE_LOG", "ERROR"), format=f"%(asctime)s {role} %(process)d: %(message)s"
)
threading.Thread(target=_end_with_parent, daemon=True).start()
try:
    import_module(f"tailrace.{role}").serve(**options)
except ClusterError as error:
    sys.exit(f"tailrace: {error}")
