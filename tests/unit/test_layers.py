"""Imports point one way, as docs/architecture.md says."""

import re

import pytest

from tests.system import ROOT

BASE = {"errors", "protocol", "net"}
MAY_IMPORT = {
    "protocol": set(),
    "net": {"errors", "protocol"},
    "bridge": BASE,
    "worker": BASE,
    "scheduler": BASE,
    "client": BASE | {"graph"},
    "graph": {"protocol", "executor"},
    "analyses": {"protocol", "graph", "simd"},
}


@pytest.mark.parametrize("package", MAY_IMPORT)
def test_a_package_imports_only_those_below_it(package):
    source = "".join(path.read_text() for path in (ROOT / "src" / "tailrace" / package).rglob("*.py"))
    imported = set(re.findall(r"(?:from|import) tailrace\.(\w+)", source))
    assert imported - MAY_IMPORT[package] == {package}
