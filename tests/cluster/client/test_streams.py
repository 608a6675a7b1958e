"""Streams of whole steps, on real processes."""

import asyncio
import os
import signal
import sys
from bisect import bisect_left
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from unittest import mock

import numpy as np
import pytest

import tailrace
from tailrace.client import submission
from tailrace.client.captures.stream import _Assembly
from tailrace.net import loops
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
                workers_at(cluster, client, [pipeline.coordinators[victim == "standby"]])[0].kill()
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


def put_until_skipped(ranks):
    """Returns how many steps were accepted before."""
    while all(bridge.wait_for_analysis(2) for bridge in ranks.bridges):
        ranks.put()
    ranks.put(admitted=False)
    return ranks.step - 1


def test_a_job_that_fits_beside_a_new_stream_also_fits_once_its_reader_stands_still():
    phi = np.broadcast_to(field(1, (1500, 1000)), (200, 1500, 1000))
    with tailrace.LocalCluster(2, "400MB") as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": phi}, {"phi": (2, 1)}) as ranks:
            x = client.array("phi")
            stream = client.stream({"phi": x}, timeout=60)

            def is_refused(lag):
                try:
                    client.submit({"change": (x - x.lag(lag)).sum(axis=2)}).cancel()
                except tailrace.JobRefused:
                    return True
                return False

            longest = bisect_left(range(1, 64), True, key=is_refused)
            assert 0 < longest < 63
            ranks.put()
            put_until_skipped(ranks)
            job = client.submit({"change": (x - x.lag(longest)).sum(axis=2)})
            ranks.put(longest + 1)
        assert list(job.results("change", timeout=60))[-1].status == "ok"
        assert next(stream).status == "ok"


@pytest.mark.parametrize("priority", [0, 1])
def test_a_stream_with_a_priority_has_the_other_jobs_skip_what_it_skips(cluster, client, priority):
    phi = np.broadcast_to(field(1, (900, 800)), (200, 900, 800))
    with run(cluster, {"phi": phi}, {"phi": (2, 1)}) as ranks:
        x = client.array("phi")
        stream = client.stream({"phi": x}, priority=priority, timeout=60)
        job = client.submit({"rows": x.max(axis=2)})
        ranks.put()
        accepted = put_until_skipped(ranks)
        read = [next(stream) for _ in range(accepted)]
        ranks.put()
    for results in [*read, *stream], job.results("rows", timeout=60):
        assert [result.status for result in results] == ["ok"] * accepted + ["skipped", "ok"]


def pause(worker):
    for pid in worker.pids:
        os.kill(pid, signal.SIGSTOP)


def workers_at(cluster, client, indices):
    addresses = {client.directory.placement.members[index].address for index in indices}
    return [worker for worker in cluster.workers if worker.address in addresses]


def test_a_step_that_has_lost_both_holders_of_a_shard_is_lost_and_the_stream_goes_on():
    phi = field(4, (8, 5))
    with tailrace.LocalCluster(4) as cluster, tailrace.Client(cluster.address) as client:
        with run(cluster, {"phi": phi}, {"phi": (4, 1)}) as ranks:
            stream = client.stream({"phi": client.array("phi")}, timeout=60)
            ranks.put(2)
            list(islice(client.job(stream.name).results("steps", timeout=60), 2))
            results, placement = [next(stream)], client.directory.placement
            (pipeline,) = placement.pipelines().values()
            pairs = ({*placement.holders(rank, pipeline)} for rank in range(4))
            doomed = workers_at(
                cluster, client, next(pair for pair in pairs if pair != {*pipeline.coordinators})
            )
            for worker in doomed:
                pause(worker)
            for worker in doomed:
                worker.kill()
            results.append(next(stream))
            ranks.put(2)
        results += stream
    assert [result.status for result in results] == ["ok", "lost", "ok", "ok"]
    assert "both workers" in results[1].reason
    np.testing.assert_array_equal([results[step].value["phi"] for step in (0, 2, 3)], phi[[0, 2, 3]])


def test_what_was_read_of_a_step_before_a_failover_computed_it_again_is_not_handed_over():
    def draw(block):
        return block * 0 + np.random.default_rng().random()

    def add(total, new):
        return total + new, total + new

    with (
        tailrace.LocalCluster(3) as cluster,
        tailrace.Client(cluster.address) as client,
        ThreadPoolExecutor() as threads,
        mock.patch.object(_Assembly, "fill", autospec=True, side_effect=_Assembly.fill) as fill,
    ):
        with run(cluster, {"phi": field(3).astype(float)}, {"phi": (1, 1)}) as ranks:
            noise = client.array("phi").map_blocks(draw)
            arrays = {"noise": noise, "total": tailrace.scan(add, np.zeros((7, 5)), noise)}
            stream = client.stream(arrays, timeout=60)
            ranks.put()
            first, placement = next(stream), client.directory.placement
            (pipeline,), shards_a_step = placement.pipelines().values(), fill.call_count
            (standby,) = workers_at(cluster, client, placement.holders(0, pipeline)[1:])
            (bridge,) = ranks.bridges
            assert bridge.wait_for_analysis(60)
            pause(standby)  # The next step can now be read, but not committed.
            rest = threads.submit(list, stream)
            putting = threads.submit(ranks.put, 2)
            eventually(lambda: fill.call_count >= 2 * shards_a_step)
            standby.kill()
            putting.result()
        got = values([first, *rest.result()])
    assert fill.call_count > 3 * shards_a_step
    totals = np.cumsum([value["noise"] for value in got], axis=0)
    np.testing.assert_array_equal([value["total"] for value in got], totals)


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


MATHS = """import dataclasses, sys
import numpy as np, tailrace
address, number, scale = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
NAMES, TABLE = {"a", "bb", "ccc", "dddd"}, np.arange(300_000.0)
@dataclasses.dataclass
class Scaling:
    scale: int
    def __call__(self, block):
        return block * self.scale + len(NAMES) + TABLE[1]
client = tailrace.Client(address)
x = client.array("phi")
arrays = {"own": x.map_blocks(Scaling(scale)), "dask": x.map(lambda step: step - step.mean())}
try:
    print([result.status for result in client.stream(arrays, "maths", shard=(number, 2), timeout=60)])
except tailrace.JobRefused as error:
    print(error)"""


def test_shards_in_different_processes_agree_only_if_their_code_computes_the_same(cluster, client, tmp_path):
    (script := tmp_path / "reader.py").write_text(MATHS)

    def reader(number, scale):
        seeded = "env", f"PYTHONHASHSEED={number}", sys.executable
        return running(*seeded, str(script), str(cluster.address), str(number), str(scale))

    with run(cluster, {"phi": field(1)}, SPLITS) as ranks, reader(0, scale=2) as first:
        eventually(lambda: loops.call(client.directory.describe()).missing_readers)
        with reader(1, scale=3) as other:
            assert "shard 0 has asked for something else" in other.stdout.read()
        with reader(1, scale=2) as second:
            ranks.put()
            ranks.close()
            assert [first.stdout.read(), second.stdout.read()] == ["['ok']\n"] * 2


def test_shards_that_differ_only_in_their_maths_are_refused(cluster, client):
    def summed(x, weight):
        return tailrace.scan(lambda total, new: (total + weight * new,) * 2, np.zeros((7, 5)), x)

    with run(cluster, {"phi": field(1), "n": field(1)}, SPLITS | {"n": SPLITS["phi"]}):
        x, n = client.array("phi"), client.array("n")
        pairs = [
            (2 * x, 3 * x),
            (np.sin(x), np.cos(x)),
            (x - n, n - x),
            (x, x[:, :, ::-1]),
            (x * np.arange(5.0), x * np.ones(5)),
            (x.max(axis=2), x.min(axis=2)),
            (summed(x, 1), summed(x, 2)),
        ]
        for number, (one, other) in enumerate(pairs):
            first = client.stream({"y": one}, f"maths-{number}", shard=(0, 2))
            with first, pytest.raises(tailrace.JobRefused, match="the same maths"):
                client.stream({"y": other}, f"maths-{number}", shard=(1, 2))


def test_a_shard_waits_for_the_others_for_longer_than_its_clients_timeout(cluster, client):
    with (
        run(cluster, {"phi": field(1)}, SPLITS) as ranks,
        tailrace.Client(cluster.address, timeout=1) as hasty,
        mock.patch.object(submission, "start", wraps=submission.start) as start,
    ):
        early = hasty.stream(hasty.arrays(), "patient", shard=(0, 2), timeout=60)
        eventually(lambda: start.call_count >= 3)
        late = client.stream(client.arrays(), "patient", shard=(1, 2), timeout=60)
        ranks.put()
        assert [next(early).status, next(late).status] == ["ok", "ok"]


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
