"""With no fault, a stream's loop raises `ClusterError` when a leg ends just as the stream's job is made.

An alert runs beside four streams, and the ranks redistribute every 4 to 14 steps, waiting only now and
then. In the control they always wait.
"""

import random
import threading
import time

import numpy as np
from common import CONTROL, bridge_of, cleanup, local_cluster, run

import tailrace


def case(folder):
    cluster, client = local_cluster()
    bridge, errors, choice = bridge_of(cluster.address), [], random.Random(1)
    client.submit({"hot": tailrace.alert(client.array("u"), above=9)}, name="alert")

    def follow(stream):
        try:
            for _ in stream:
                pass
        except ValueError:  # The case has closed the client.
            pass
        except tailrace.ClusterError as error:
            errors.append(error)

    for number in range(4):
        reader = cleanup.enter_context(tailrace.Client(cluster.address))
        stream = reader.stream({"u": reader.array("u")}, f"stream{number}")
        threading.Thread(target=follow, args=(stream,), daemon=True).start()
    legs, end = 0, time.monotonic() + 45
    while not errors and time.monotonic() < end:
        if CONTROL or legs % 3 == 0:
            bridge.wait_for_analysis(10)
        for _ in range(choice.randint(4, 14)):
            bridge.put({"u": np.ones(8, "int64")})
            time.sleep(0.06)
        bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
        legs += 1
    return not errors, "the streams to go on", f"{errors or 'that'} after {legs} redistributions"


run(case)
