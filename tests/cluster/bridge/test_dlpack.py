"""Arrays that offer DLPack and nothing else."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import tailrace
from tests.cluster.playing import published, values
from tests.system import eventually

PHI = np.random.default_rng(0).random((4, 2, 3))
WEIGHTS = np.array([1.0, 2.0, 4.0])


class Tensor:
    def __init__(self, array):
        self.__dlpack__, self.__dlpack_device__ = array.__dlpack__, array.__dlpack_device__


def test_a_rank_declares_and_puts_them_and_is_steered_by_them(cluster, client):
    whole = tailrace.Block((2, 3), (0, 0), (2, 3), float, dims=("r", "z"), coords={"z": Tensor(WEIGHTS)})
    rows = [tailrace.Block((2, 3), (row, 0), (1, 3), float) for row in range(2)]
    arrays = {"whole": whole, "listed": rows, "stacked": rows}
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as bridge:
        job = client.submit({name: client.array(name) for name in arrays})
        assert bridge.wait_for_analysis(60)
        field = np.asfortranarray(PHI[0])
        listed = [Tensor(field[:1]), Tensor(field[1:])]
        bridge.put({"whole": Tensor(field), "listed": listed, "stacked": Tensor(field[:, None])})
        client.steer("gains", Tensor(WEIGHTS))
        eventually(bridge.steering)
        assert_array_equal(bridge.steering()["gains"], WEIGHTS)
    for results in published(job).values():
        assert_array_equal(values(results), PHI[:1])
    assert job.labels("whole")[""].coords == {"z": (1, 2, 4)}


def test_memory_that_numpy_cannot_read_is_refused_with_a_way_out(cluster):
    class OnDevice:
        def __dlpack__(self, **_):
            raise BufferError("it is on a GPU")

    arrays = {"x": tailrace.Block((3,), (0,), (3,), float)}
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as bridge:
        with pytest.raises(TypeError, match=r"OnDevice.*on a GPU.*host memory"):
            bridge.put({"x": OnDevice()})
        assert bridge.put({"x": WEIGHTS}).step == 0


@pytest.mark.parametrize(
    "analysis",
    [
        lambda x, weights: x * weights,
        lambda x, weights: weights - x,
        lambda x, weights: x @ weights,
        lambda x, weights: np.where(x > 0.5, x, weights),
        lambda x, weights: np.average(x, axis=2, weights=weights),
        lambda x, weights: tailrace.incremental_pca(x, 1, weights=weights),
    ],
)
def test_an_analysis_takes_them_as_it_takes_numpy_arrays(analysis):
    def last(wrap):
        recipe = lambda arrays: {"a": analysis(arrays["phi"], wrap(WEIGHTS))}  # noqa: E731
        value = tailrace.evaluate(recipe, {"phi": wrap(PHI)}, wrap(np.arange(4.0)))["a"][-1].value
        return getattr(value, "explained_variance", value)

    assert_allclose(last(Tensor), last(np.asarray))
