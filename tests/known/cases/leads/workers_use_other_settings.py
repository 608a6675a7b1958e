"""The workers compute with other settings than the analyst's script, and the result is `ok`.

By default the script sets `lab.GAMMA = 1.4` in an installed package. With `import`, the import of the
analyst's own module sets the precision of `decimal`. Expected (L8, U1): what the function gives in the
script, as in 0.6.0, or a refusal. The control follows the changelog's advice. The manual admits both.
"""

import sys

import cloudpickle
from common import CONTROL, read, run
from extra import Cluster, Rank, install, np, tailrace, variant

TOOLS = """
import decimal
decimal.DefaultContext.prec = decimal.getcontext().prec = 2

def energy(u):
    return float(decimal.Decimal(u[0]) / 3)
"""


def case(folder):
    cluster = Cluster(
        folder,
        PYTHONPATH=install(folder, "lab", "GAMMA = 5 / 3\ndef energy(p):\n    return p[0] / (GAMMA - 1)\n")
        + f":{folder}",
    )
    client, rank = cluster.client(), Rank(cluster.address)
    if variant("constant", "import") == "constant":
        import lab as module

        module.GAMMA = 1.4
        CONTROL and cloudpickle.register_pickle_by_value(module)
    else:
        (folder / "tools.py").write_text(TOOLS)
        sys.path.insert(0, str(folder))
        import tools as module

        CONTROL and tailrace.import_on_workers(module)
    wanted, u = module.energy(np.ones(8)), client.array("u", 60)
    try:
        job = client.submit({"energy": u.apply(lambda step: module.energy(step), shape=(), dtype=float)})
    except (TypeError, ValueError, tailrace.JobRefused) as error:
        return not CONTROL, f"{wanted} or a refusal", repr(error)
    rank.play(range(2))
    rank.close()
    result = read(job, "energy")[1]
    return (
        result.status != "ok" or result.value == wanted,
        f"{wanted} or a refusal",
        f"{result.status} {result.value}",
    )


run(case)
