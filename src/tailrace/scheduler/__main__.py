"""A stand-in scheduler, as `worker/cluster/stand_in_process.py` starts it."""

import json
import logging
import sys

import msgspec

from tailrace.errors import ClusterError
from tailrace.protocol.control.placement import Member
from tailrace.scheduler.process import stand_in_for

level, options = int(sys.argv[1]), json.loads(sys.argv[2])
logging.basicConfig(level=level, format="%(asctime)s stand-in %(process)d: %(message)s")
try:
    stand_in_for(msgspec.convert(options.pop("worker"), Member), **options)
except ClusterError as error:
    sys.exit(f"tailrace: {error}")
