"""Alerts on parts of the field, beside which the ranks make the sums of `moments.py`."""

import tailrace

LEVEL = 800
"""The corner passes it on about a fifth of the steps."""


def analyses(arrays):
    phi = arrays["phi"]
    return {
        "edge": tailrace.alert(phi[:, :, :61], above=1000)["count"],
        "corner": tailrace.alert(phi[:, :1, :1], above=LEVEL),
    }
