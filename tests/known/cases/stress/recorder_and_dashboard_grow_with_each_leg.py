"""The recorder and the dashboard must not grow with each redistribution (X3, K1, D3): only 32 legs are kept.

They follow two profiles of 65,536 points. Their memory is compared between legs 35 and 60. The control
puts the same steps without redistributing.
"""

from common import CONTROL, run, until
from extra import Cluster, growth_over_legs

RECIPE = """
def analyses(arrays):
    return {"profile": arrays["u"].mean("z"), "peak": arrays["u"].max("z")}
"""


def case(folder):
    cluster = Cluster(folder, 2, "500MB")
    (folder / "r.py").write_text(RECIPE)
    recorder = cluster.launch("recorder", "submit", cluster.address, "r.py", "--keep", "kept")
    dashboard = cluster.launch("dashboard", "dashboard", cluster.address, "--port", 0)
    assert until(lambda: "Recording job" in cluster.logs("recorder"))
    grown = growth_over_legs(cluster.address, [recorder, dashboard], not CONTROL)
    return (
        max(grown) < 50,
        "under 50 MB of growth in 25 legs",
        "recorder {} MB, dashboard {} MB".format(*grown),
    )


run(case)
