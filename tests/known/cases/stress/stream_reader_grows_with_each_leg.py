"""A stream's reader that keeps no result must not grow with each redistribution (T1, X4).

It streams a labelled field of 0.5 MB. Its memory is compared between legs 35 and 60. The control puts the
same steps without redistributing.
"""

import sys

from common import CONTROL, run, start
from extra import Cluster, growth_over_legs

READER = """
import sys, tailrace
client = tailrace.Client(sys.argv[1])
for result in client.stream({"u": client.array("u")}):
    pass
"""


def case(folder):
    cluster = Cluster(folder, 2, "500MB")
    reader = start(sys.executable, "-c", READER, cluster.address)
    [grown] = growth_over_legs(cluster.address, [reader], not CONTROL)
    return grown < 50, "under 50 MB of growth in 25 legs", f"{grown} MB"


run(case)
