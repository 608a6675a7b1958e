"""Streams of whole steps, on real processes."""

import asyncio
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tailrace
from tailrace.protocol.control.jobs import MAX_RESULT_BYTES
from tailrace.protocol.state.captures import MAX_EVENTS
from tests.cluster.native import running
from tests.cluster.playing import run, values
from tests.system import eventually

SPLITS = {"phi": (3, 2)}


def field(steps, shape=(7, 5)):
    return np.random.default_rng(0).random((steps, *shape), np.float32)


def shards(client, arrays, count, name):
    return [client.stream(arrays, name, shard=(number, count), timeout=60) for number in range(count)]


def names(client):
    return [job.name for job in client.jobs()]


def test_a_reader_that_begins_only_in_the_next_run_gets_every_step_and_leaves_no_job(cluster, client):
    phi = field(MAX_EVENTS + 3)
    with run(cluster, {"phi": phi}, SPLITS) as ranks:
        stream = client.stream({"phi": client.array("phi")}, timeout=60)
        ranks.put(len(phi), times=np.arange(len(phi)) / 4)
    with run(cluster, {"phi": phi}, {"phi": (1, 1)}):
        client.array("phi")
        results = list(stream)
    assert [(result.step, result.time, result.reason) for result in results] == [
        (step, step / 4, "") for step in range(len(phi))
    ]
    np.testing.assert_array_equal([value["phi"] for value in values(results)], phi)
    assert stream.name not in names(client)
    assert list(stream) == []


@pytest.mark.parametrize("count", [1, 2, 5])
def test_shards_get_their_rows_of_every_kind_of_array(cluster, client, count):
    phi, mask = field(4), np.arange(35, dtype=np.int16).reshape(7, 5)
    with run(cluster, {"phi": phi, "mask": mask}, SPLITS | {"mask": (2, 3)}, static=["mask"]) as ranks:
        x = client.array("phi")
        arrays = {
            "high": x > 0.5,
            "phi": x,
            "change": (x - x.lag(1)).transpose(0, 2, 1),
            "total": tailrace.scan(lambda total, new: (total + new,) * 2, np.zeros((7, 5)), x),
            "mask": client.array("mask"),
            "peak": x.max(axis=(1, 2)),
        }
        streams = shards(client, arrays, count, "kinds")
        ranks.put(4)
    for number, stream in enumerate(streams):
        warmup, *results = stream
        assert (warmup.status, [result.step for result in results]) == ("warmup", [1, 2, 3])
        for step, value in enumerate(values(results), 1):
            assert value.pop("peak") == phi[step].max()
            total = phi[: step + 1].astype(float).sum(axis=0)
            wholes = phi[step] > 0.5, phi[step], (phi[step] - phi[step - 1]).T, total, mask
            for part, whole in zip(value.values(), wholes, strict=True):
                np.testing.assert_array_equal(part, np.array_split(whole, count)[number], strict=True)


def test_a_view_that_the_program_keeps_is_its_own(cluster, client):
    phi = field(4)
    with run(cluster, {"phi": phi}, {"phi": (3, 1)}) as ranks:
        stream = client.stream({"phi": client.array("phi")}, timeout=60)
        ranks.put(4)
    columns = [result.value["phi"].T[1] for result in stream]
    columns[0] += 1
    np.testing.assert_array_equal(columns, [phi[0, :, 1] + 1, *phi[1:, :, 1]])


def test_a_step_may_be_larger_than_any_result(cluster, client):
    phi = field(1, (4100, 4100))
    assert phi.nbytes > MAX_RESULT_BYTES
    with run(cluster, {"phi": phi}, {"phi": (2, 1)}) as ranks:
        stream = client.stream({"phi": client.array("phi")}, timeout=60)
        ranks.put()
    (value,) = values(list(stream))
    assert np.array_equal(value["phi"], phi[0])


@pytest.mark.parametrize("victim", ["coordinator", "standby", "scheduler"])
def test_a_fast_and_a_slow_shard_get_each_step_once_through_a_crash(victim):
    phi = field(10, (900, 800))
    with (
        tailrace.LocalCluster(3) as cluster,
        tailrace.Client(cluster.address) as client,
        ThreadPoolExecutor() as threads,
    ):
        with run(cluster, {"phi": phi}, SPLITS) as ranks:
            fast, slow = shards(client, {"phi": client.array("phi")}, 2, "pair")
            upper = threads.submit(list, fast)
            ranks.put(4)  # Two steps are ready to be read, and two wait for their room.
            if victim == "scheduler":
                cluster.restart_scheduler()
            else:
                placement = client.directory.placement
                (pipeline,) = placement.pipelines().values()
                address = placement.members[pipeline.coordinators[victim == "standby"]].address
                next(worker for worker in cluster.workers if worker.address == address).kill()
            lower = threads.submit(list, slow)
            ranks.put(6)
        halves = [[value["phi"] for value in values(half.result())] for half in (upper, lower)]
    assert np.array_equal(np.concatenate(halves, axis=1), phi)


def test_a_reader_that_stands_still_costs_another_job_no_step_and_is_told_what_it_missed():
    phi = field(60, (900, 800))
    with tailrace.LocalCluster(2, "400MB") as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": phi}, {"phi": (2, 1)}) as ranks:
            x = client.array("phi")
            job = client.submit({"rows": x.max(axis=2)})
            stream = client.stream({"phi": x}, timeout=60)
            ranks.put(len(phi))
            rows = job.results("rows", timeout=60)
            np.testing.assert_array_equal([next(rows).value for _ in phi], phi.max(axis=2))
        results = list(stream)
    assert [result.step for result in results] == list(range(len(phi)))
    assert {result.status for result in results} == {"ok", "skipped"}
    assert "reader" in results[-1].reason
    for result in results:
        assert result.status == "skipped" or np.array_equal(result.value["phi"], phi[result.step])


def test_a_stream_starts_once_all_its_shards_are_there_and_agree(cluster, client):
    with run(cluster, {"phi": field(1)}, SPLITS) as ranks:
        arrays = {"phi": client.array("phi")}
        early = client.stream(arrays, "trio", shard=(1, 3), timeout=0.2)
        with pytest.raises(TimeoutError, match=r"shards \[0, 2\] of stream 'trio'"):
            next(early)
        assert "trio" not in names(client)
        with pytest.raises(tailrace.JobRefused, match="another reader has shard 1"):
            client.stream(arrays, "trio", shard=(1, 3))
        for others, count in (arrays, 2), ({"phi": arrays["phi"][:, 1:]}, 3):
            with pytest.raises(tailrace.JobRefused, match="shard 1 has asked for something else"):
                client.stream(others, "trio", shard=(0, count))
        early.close()
        streams = shards(client, arrays, 3, "trio")
        ranks.put()
    assert [[result.status for result in stream] for stream in streams] == [["ok"]] * 3


def test_every_shard_hears_of_a_refusal(cluster, client):
    with run(cluster, {"phi": field(1)}, SPLITS):
        arrays = {"phi": client.array("phi")}
        client.submit(arrays, "taken")
        first = client.stream(arrays, "taken", shard=(1, 2), timeout=60)
        with pytest.raises(tailrace.JobRefused, match="a job of that name is running"):
            client.stream(arrays, "taken", shard=(0, 2))
        with pytest.raises(tailrace.JobRefused, match="a job of that name is running"):
            next(first)


def test_a_shard_that_leaves_ends_the_stream_and_the_others_can_tell(cluster, client):
    with run(cluster, {"phi": field(2)}, SPLITS) as ranks:
        leaving, staying = shards(client, {"phi": client.array("phi")}, 2, "left")
        ranks.put(2)
        with leaving:
            assert [next(leaving).step for _ in range(2)] == [0, 1]
        with staying:
            assert [next(staying).status for _ in range(2)] == ["ok", "ok"]
            with pytest.raises(tailrace.ClusterError, match="one of its readers has left"):
                next(staying)
        assert "left" not in names(client)


def test_a_stream_ends_when_it_is_dropped_or_its_client_closes(cluster, client):
    with run(cluster, {"phi": field(1)}, SPLITS):
        client.stream({"phi": client.array("phi")}, "dropped")
        eventually(lambda: "dropped" not in names(client))
        with tailrace.Client(cluster.address) as other:
            stream = other.stream({"phi": other.array("phi")})
            assert stream.name in names(client)
            other.stream({"phi": other.array("phi")}, "dropped")
        assert {stream.name, "dropped"}.isdisjoint(names(client))


@pytest.mark.parametrize("is_killed", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_a_stream_ends_with_a_readers_process(cluster, client, is_killed):
    program = f"""import tailrace
client = tailrace.Client({str(cluster.address)!r})
stream = client.stream(client.arrays(), "mortal", shard=(1, 2))
print("joined", flush=True)
input()"""
    with run(cluster, {"phi": field(1)}, SPLITS) as ranks:
        with (
            client.stream(client.arrays(), "mortal", shard=(0, 2), timeout=90 if is_killed else 20) as stream,
            running(sys.executable, "-c", program) as other,
        ):
            assert other.stdout.readline() == "joined\n"
            ranks.put()
            assert next(stream).status == "ok"
            if is_killed:
                other.kill()
            other.communicate("\n")
            with pytest.raises(tailrace.ClusterError, match="has ended early"):
                next(stream)
        eventually(lambda: "mortal" not in names(client))


def test_async_for_reads_a_stream_and_an_onlooker_takes_nothing_from_it(cluster, client):
    async def read(stream):
        return [result.value["phi"] async for result in stream]

    phi = field(5)
    with run(cluster, {"phi": phi}, SPLITS) as ranks:
        stream = client.stream({"phi": client.array("phi")[::2]}, timeout=60)
        ranks.put(5)
    assert values(list(client.job(stream.name).results("steps", timeout=60))) == [None] * 3
    np.testing.assert_array_equal(asyncio.run(read(stream)), phi[::2])


def test_mistakes_in_the_arguments_are_named(cluster, client):
    with run(cluster, {"phi": field(1)}, SPLITS):
        x = client.array("phi")
        for arrays in x, {}, {1: x}:
            with pytest.raises(TypeError, match="dict of named arrays"):
                client.stream(arrays)
        with pytest.raises(TypeError, match="takes a virtual array"):
            client.stream({"phi": np.zeros(3)})
        for shard in 1, (2, 2), (-1, 2), (0.0, 2):
            with pytest.raises(ValueError, match="0 <= i < k"):
                client.stream({"phi": x}, "named", shard=shard)
        with pytest.raises(ValueError, match="same name="):
            client.stream({"phi": x}, shard=(0, 2))
        with pytest.raises(ValueError, match="too short for 8 shards"):
            client.stream({"phi": x}, "named", shard=(0, 8))
