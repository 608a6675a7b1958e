"""Imports point one way, as docs/architecture.md says."""

import ast
import re
from collections import Counter, defaultdict
from graphlib import TopologicalSorter

import pytest

from tests.system import ROOT

SOURCE = ROOT / "src" / "tailrace"
BASE = {"errors", "protocol", "net"}
MAY_IMPORT = {
    "simd": set(),
    "storage": set(),
    "preload": set(),
    "protocol": set(),
    "net": {"errors", "protocol"},
    "formats": {"storage", "protocol", "analyses"},
    "bridge": BASE | {"simd", "storage"},
    "worker": BASE | {"preload"},
    "scheduler": BASE | {"storage"},
    "campaign": {"storage", "formats", "preload", "net", "protocol", "executor", "graph", "analyses"},
    "client": BASE | {"storage", "formats", "graph", "campaign", "executor"},
    "executor": {"storage", "protocol", "net", "simd"},
    "datasets": {"protocol", "graph"},
    "graph": {"protocol", "executor"},
    "analyses": {"protocol", "executor", "graph", "simd"},
}
GRAPH_LAYERS = ["templates", "ir", "blockwise", "rules", "dask", "api", "functions", "compile"]


def imports_in(path):
    """Each dotted name that a module imports, even inside a function or only for its annotations."""
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert not node.level, f"{path} has a relative import"
            yield from (f"{node.module}.{alias.name}" for alias in node.names)


def sources_of(package):
    paths = [*(SOURCE / package).rglob("*.py"), *SOURCE.glob(f"{package}.py")]
    assert paths, f"there is no {package}"
    return paths


def imports_of(package):
    return [name for path in sources_of(package) for name in imports_in(path)]


@pytest.mark.parametrize("package", MAY_IMPORT)
def test_a_package_imports_only_those_below_it(package):
    imported = {name.split(".")[1] for name in imports_of(package) if name.startswith("tailrace.")}
    assert imported - {package, "__version__"} <= MAY_IMPORT[package]


def test_the_layers_have_no_cycle():
    assert set(TopologicalSorter(MAY_IMPORT).static_order()) >= set(MAY_IMPORT)


@pytest.mark.parametrize("package", ["bridge", "worker", "scheduler", "protocol", "net"])
def test_the_parts_of_a_package_have_no_cycle(package):
    parts = {path.stem for path in (SOURCE / package).glob("[!_]*") if path.is_dir() or path.suffix == ".py"}
    uses = {}
    for part in parts:
        names = [name for name in imports_of(f"{package}/{part}") if name.startswith(f"tailrace.{package}.")]
        uses[part] = {name.split(".")[2] for name in names} - {part}
    assert set(TopologicalSorter(uses).static_order()) >= parts


def test_the_modules_have_no_cycle():
    paths = {
        ".".join(path.relative_to(SOURCE.parent).with_suffix("").parts).removesuffix(".__init__"): path
        for path in [*SOURCE.rglob("*.py"), *SOURCE.rglob("*.pyi")]  # A stub stands for a module in C.
    }
    uses = {}
    for module, path in paths.items():
        names = imports_in(path)
        uses[module] = {name if name in paths else name.rpartition(".")[0] for name in names} - {module}
    uses["tailrace"] = set()  # It lists the public names, and imports each only when a user asks for it.
    assert set(TopologicalSorter(uses).static_order()) >= paths.keys()


@pytest.mark.parametrize("layer", GRAPH_LAYERS)
def test_a_layer_of_the_graph_imports_only_those_below_it(layer):
    names = [name for name in imports_of(f"graph/{layer}") if name.startswith("tailrace.graph.")]
    assert {name.split(".")[2] for name in names} <= set(GRAPH_LAYERS[: GRAPH_LAYERS.index(layer) + 1])


def test_no_built_in_analysis_is_written_with_dask():
    """Dask lists each task in Python, so its graphs take seconds for thousands of ranks."""
    assert not [name for name in imports_of("analyses") if "dask" in name.split(".")]


def test_only_the_adapter_uses_private_names_of_dask():
    private = re.compile(r"dask[\w.]*\._[a-z]|collection_annotations")
    assert [path.name for path in SOURCE.rglob("*.py") if private.search(path.read_text())] == ["adapter.py"]


def test_no_folder_is_crowded():
    modules = Counter(path.parent for path in SOURCE.rglob("*.py") if path.name != "__init__.py")
    assert {folder.name: count for folder, count in modules.items() if count > 16} == {}


READERS = ["client/recipes", "cli/watch", "cli/notify", "cli/submit", "recording", "dashboard"]
RECORDS = {"job_records", "RunState", "Cursor"}
WAYS_TO_RECORDS = {"job_versions", "job_version", "record_with", "spans", "run_state", "cursors"}


@pytest.mark.parametrize("reader", READERS)
def test_readers_know_a_job_only_through_its_feed(reader):
    """So the scheduler's records of a job can change with no change outside `client/feed`."""
    of_protocol = (name for name in imports_of(reader) if name.startswith("tailrace.protocol.control."))
    assert not [name for name in of_protocol if RECORDS.intersection(name.split("."))]
    reached = [
        f"{path.name}: {ast.unparse(node)}"
        for path in sources_of(reader)
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Attribute)
        if node.attr in WAYS_TO_RECORDS or ast.unparse(node).endswith("placement.records")
    ]
    assert not reached


@pytest.mark.parametrize("module", ["state_machine", "sections", "listings", "progress", "events"])
def test_the_feed_does_no_io(module):
    outside = ("tailrace.net", "tailrace.client.directory", "tailrace.client.poller", "asyncio", "time")
    assert not [name for name in imports_of(f"client/feed/{module}") if name.startswith(outside)]


def nodes_of_source(kind):
    """Each node of that kind in the source, with its file."""
    for path in sorted(SOURCE.rglob("*.py")):
        nodes = ast.walk(ast.parse(path.read_text()))
        yield from ((path.relative_to(SOURCE).as_posix(), node) for node in nodes if isinstance(node, kind))


def test_no_two_classes_share_a_name():
    """So a name in a comment, a traceback or a search means one thing."""
    files = defaultdict(list)
    for file, module in nodes_of_source(ast.Module):
        for node in module.body:
            if isinstance(node, ast.ClassDef):
                files[node.name].append(file)
    assert {name: found for name, found in files.items() if len(found) > 1} == {}


def test_no_branch_depends_on_how_a_reason_is_worded():
    """A reason is for people. The one exception only decides whether a line is logged."""
    worded = re.compile(r"(reason|cause|failure|refusal|aborted|note|remark)\.(starts|ends)with\(")
    files = [path.relative_to(SOURCE) for path in SOURCE.rglob("*.py") if worded.search(path.read_text())]
    assert [file.as_posix() for file in files] == ["net/shell.py"]


def test_only_the_formats_package_looks_at_the_number_of_a_stored_format():
    """Other packages may hand `FORMAT` on to a file, but neither define such a number nor compare it."""
    knows = re.compile(
        r"^\w*FORMAT = |\b(\w*FORMAT|format)(_number)?\)? [<>=!]=? \d|tailrace_\w*format\"|(?i:format_?\d)",
        re.M,
    )
    paths = [path for path in SOURCE.rglob("*.py") if knows.search(path.read_text())]
    assert {path.parent.name for path in paths} == {"formats"}
