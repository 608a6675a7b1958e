"""The analyses of a campaign. Run: tailrace submit ADDRESS modes.py --keep DIR"""

import tailrace


def analyses(arrays):
    phi = arrays["phi"]
    return {
        "modes": tailrace.incremental_pca(phi, 4, thin=4),
        "profile": tailrace.time_average(phi.mean(axis=2)),
        "blow-up": tailrace.alert(phi, above=10),
    }
