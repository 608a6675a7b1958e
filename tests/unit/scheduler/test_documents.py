"""No job's document ends the scheduler or a worker, whether it comes from a dict or from a recipe."""

import zlib
from functools import cache

import numpy as np
import pytest
import xarray
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack

import tailrace
from tailrace.campaign import recipes
from tailrace.graph.rules import labelling
from tailrace.net import frames
from tailrace.protocol.control import steering
from tailrace.protocol.control.placement import Watermark
from tailrace.protocol.state_machine import SCHEDULER, Send
from tailrace.protocol.wire import documents
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Compile, Compiled, Propose
from tailrace.scheduler.audit import AuditLog
from tailrace.worker.state_machine import Store
from tests.unit.machines import RUN, DrivenScheduler, Driver, member

CAMPAIGN = 7
STRANGE = [None, True, 1e3, float("nan"), "", "x", b"x", [], [0], {}, {0: 0}, {"x": 1}]
STRANGE += [-(1 << 63), -2, -1, 0, 1, 2, 1 << 31, (1 << 60) - 1, (1 << 63) - 1, (1 << 64) - 1]


def of_every_kind(arrays):
    x = arrays["x"]
    shared = np.exp(x)
    return {
        "mean": tailrace.time_average(x),
        "change": tailrace.derivative(x[:, [0, 3, 4, 6]]),
        "captured": tailrace.capture(x, when=x.max(axis=1) > 1, before=1),
        "least": shared.min(axis=1),
        "most": shared.max(axis=1),
        "gain": tailrace.steer("gain", x.sum(axis=1)),
    }


@cache
def compiled(recipe):
    order = Compile(CAMPAIGN, "job", RUN.id, 5.0, "", 1 << 30, 1)
    return documents.pack(recipes.compile_recipe(recipes.pack(recipe), RUN, order).job)


def places(value):
    """Each field, entry and element at any depth, as its container and its key."""
    if isinstance(value, dict | list):
        for key in value if isinstance(value, dict) else range(len(value)):
            yield value, key
            yield from places(value[key])


def running_cluster():
    cluster = DrivenScheduler()
    cluster.start_run()
    cluster.start_job(1)
    return cluster


def opened(recipe, cluster):
    return msgpack.decode(zlib.decompress(compiled(recipe))) | {"run": cluster.placement.run}


def send(cluster, document, *, as_recipe):
    packed = zlib.compress(msgpack.encode(document))
    if as_recipe:
        cluster.hear("analyst", Propose(CAMPAIGN, "job"), payload=b"recipe")
        cluster.hear("worker a", Compiled(CAMPAIGN, cluster.placement.run), payload=packed)
    else:
        cluster.hear("analyst", m.Submit(CAMPAIGN), payload=packed)
    if cluster.machine.waiting_for == "the workers to take up their work":
        cluster.report(*cluster.names)
    cluster.progress()
    cluster.progress(watermarks=dict.fromkeys(cluster.placement.pipelines(), Watermark()))
    cluster.tick()


def install_on_workers(cluster):
    placement, registry = cluster.placement, cluster.machine.registry
    for name in cluster.names:
        store = Driver(Store(member(name)))
        store.flush()
        for document, packed in registry.documents.items():
            store.hear(SCHEDULER, m.Fetched(document), payload=packed)
        store.hear(SCHEDULER, m.Seal(placement.epoch))
        store.hear_placement(m.Install(placement, registry.admission.run_state))
        store.tick()
        assert store.machine.view.placement == placement
        yield store


@pytest.mark.parametrize("as_recipe", [False, True])
@settings(max_examples=200, deadline=None)
@given(st.data())
def test_a_job_with_a_strange_field_is_taken_or_refused_and_the_others_go_on(as_recipe, data):
    cluster = running_cluster()
    document = opened(of_every_kind, cluster)
    fields = list(places(document))
    container, key = fields[data.draw(st.integers(0, len(fields) - 1))]
    container[key] = data.draw(st.sampled_from(STRANGE))
    send(cluster, document, as_recipe=as_recipe)
    for driver in (cluster, *install_on_workers(cluster)):
        for action in driver.actions:
            if isinstance(action, Send):
                frames.decode(msgpack.encode(action.message))
    assert cluster.machine.registry.jobs[1].state == "running"


@pytest.mark.parametrize("size_bytes", [-(1 << 63), (1 << 60) - 1, (1 << 63) - 1])
def test_a_job_whose_results_have_an_impossible_size_is_refused(size_bytes):
    cluster = running_cluster()
    document = opened(of_every_kind, cluster)
    document["analyses"][0]["result_bytes"] = size_bytes
    send(cluster, document, as_recipe=True)
    (span,) = cluster.placement.job_versions()[-1].spans
    assert "does not fit the run's arrays" in span.refusal


def test_a_recipe_whose_job_cannot_be_read_is_refused_for_the_run():
    cluster = running_cluster()
    send(cluster, opened(of_every_kind, cluster) | {"read_bytes": 1e3}, as_recipe=True)
    (span,) = cluster.placement.job_versions()[-1].spans
    assert "cannot be read" in span.refusal


def with_a_float_size(arrays):
    return {"sum": arrays["x"].map(lambda x: tailrace.reduce_chunks(np.sum, np.add, x, nbytes=1e3))}


@pytest.mark.parametrize("as_recipe", [False, True])
@pytest.mark.parametrize("recipe", [of_every_kind, with_a_float_size])
def test_ordinary_input_is_taken(recipe, as_recipe):
    cluster = running_cluster()
    send(cluster, opened(recipe, cluster), as_recipe=as_recipe)
    assert [job.name for job in cluster.placement.running()] == ["job1", "job"]


def test_a_rank_and_an_analyst_may_give_a_number_for_a_unit():
    coords = {"r": ("r", [0.1, 0.4], {"units": np.int32(1)})}
    assert tailrace.Block((2,), (0,), (2,), "float32", dims=("r",), coords=coords).units == {"r": "1"}
    assert labelling.of_constant(xarray.DataArray([0, 3], dims="r", coords=coords), "r").units == "1"


def test_recipes_that_together_outgrow_their_room_on_the_workers_are_refused():
    cluster = running_cluster()
    large = np.empty(300 << 20, np.uint8).data  # The workers have 8 GiB, of which recipes get 5%.
    cluster.hear("first", Propose(7, "first"), payload=large)
    cluster.hear("second", Propose(8, "second"), payload=large)
    (answer,) = cluster.take("second", m.Reply)
    assert "load a large constant inside" in answer.refusal
    assert [campaign.name for campaign in cluster.placement.job_versions()] == ["job1", "first"]
    assert "8" not in cluster.machine.registry.documents


def test_the_log_does_not_spell_out_a_large_steering_value(caplog):
    cluster = running_cluster()
    cluster.machine.registry.admission.steer("profile", steering.encode(np.arange(1024.0)))
    cluster.progress()
    with caplog.at_level("INFO"):
        AuditLog(cluster.machine).tick()
    assert caplog.messages == [
        "the steering value 'profile' is now an array of float64 with the shape (1024,)"
    ]


def test_a_job_that_asks_for_countless_versions_of_its_state_is_refused():
    cluster = running_cluster()
    document, jobs = opened(of_every_kind, cluster), len(cluster.placement.jobs)
    for container, key in list(places(document)):
        if key == "snapshots":
            container[key] = 2**60 - 1
    send(cluster, document, as_recipe=False)
    assert len(cluster.placement.jobs) == jobs
