"""Reading results with `async for`."""

import asyncio

import numpy as np
import pytest

from tests.cluster.playing import run

PHI = np.arange(4.0)[:, None] + np.zeros(6)


@pytest.mark.parametrize("is_recipe", [False, True])
def test_async_for_leaves_the_loop_free_and_a_cancellation_loses_no_result(cluster, client, is_recipe):
    def analyses(simulation):
        return {"peak": simulation["phi"].max(axis=1)}

    async def rest():
        return [result.value async for result in results]

    with run(cluster, {"phi": PHI}, {"phi": (2,)}) as ranks:
        job = client.submit(analyses if is_recipe else analyses({"phi": client.array("phi")}))
        results = job.results("peak")
        with pytest.raises(TimeoutError):
            asyncio.run(asyncio.wait_for(anext(results), 0.2))
        with pytest.raises(TimeoutError):
            asyncio.run(anext(job.results("peak", timeout=0.1)))
        ranks.put(4)
        assert next(results).value == 0
    assert next(job.results("peak", start=3)).value == 3
    job.cancel()
    assert asyncio.run(rest()) == [1, 2, 3]
