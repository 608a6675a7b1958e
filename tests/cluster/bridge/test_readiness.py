"""What `wait_for_analysis` waits for."""

import time
from concurrent.futures import ThreadPoolExecutor

from numpy.testing import assert_array_equal

from tests.cluster.bridge.test_handover import field, put_lent, two_ranks
from tests.cluster.playing import published, values
from tests.system import PATIENCE_S


def test_waiting_takes_back_what_was_not_wanted_before_the_job_came(cluster, client):
    with two_ranks(cluster) as bridges:
        assert not any(bridge.wants("x") for bridge in bridges)
        job = client.submit({"x": client.array("x")})
        with ThreadPoolExecutor() as ranks:
            assert all(ranks.map(lambda bridge: bridge.wait_for_analysis(PATIENCE_S), bridges))
        assert all(put_lent(bridge, 0).nbytes for bridge in bridges)
    assert_array_equal(values(published(job)["x"]), [field(0)])


def test_a_higher_job_gets_the_first_step_while_a_lower_recipe_is_still_being_compiled(cluster, client):
    def endless(arrays):
        time.sleep(3600)

    recipe = client.submit(endless, name="endless")
    with two_ranks(cluster) as bridges:
        job = client.submit({"x": client.array("x")}, priority=1)
        # This is well short of the time for which a run waits for a recipe of the highest priority.
        assert all(bridge.wait_for_analysis(20) for bridge in bridges)
        assert all(put_lent(bridge, 0).nbytes for bridge in bridges)
    assert_array_equal(values(published(job)["x"]), [field(0)])
    recipe.cancel()
