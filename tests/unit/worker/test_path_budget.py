"""The budgets of several workers whose bytes share one hop, on a model in which each always uses its own."""

import pytest

from tailrace.worker.ingest.budget import LULL_EVERY_S, PathBudget

MOMENT_S = 0.005
WORKERS = 8
SHORT_QUEUE_S = 0.08


class Hop:
    def __init__(self, bytes_per_s, round_trip_s=MOMENT_S, skew_s=0.0):
        """Each worker has begun `skew_s` before the next, and its machine's clock differs by hours."""
        self.now, self.bytes_per_s, self.round_trip_s = 0.0, bytes_per_s, round_trip_s
        self.budgets = []
        for n in range(WORKERS):
            self.budgets.append(PathBudget(lambda n=n: self.now + n * 3600.7))
            self.now += skew_s

    def run(self, seconds, round_trips=1):
        """Returns the share of the hop that was used, and its longest queue.

        TCP takes `round_trips` to bring all of a grant.
        """
        used_bytes = longest_queue_s = 0.0
        for _ in range(round(seconds / MOMENT_S)):
            sizes = [budget.size_bytes for budget in self.budgets]
            delay_s = max(self.round_trip_s, sum(sizes) / self.bytes_per_s)
            self.answer(delay_s)
            self.beat(delay_s)
            delay_s = max(delay_s, round_trips * self.round_trip_s)
            for budget, size_bytes in zip(self.budgets, sizes, strict=True):
                budget.note_bytes(size_bytes * MOMENT_S / delay_s, MOMENT_S, longest_s=1.0)
            used_bytes += sum(sizes) * MOMENT_S / delay_s
            longest_queue_s = max(longest_queue_s, delay_s - self.round_trip_s)
            self.now += MOMENT_S
        return used_bytes / seconds / self.bytes_per_s, longest_queue_s

    def rest(self, seconds):
        for _ in range(round(seconds / MOMENT_S)):
            self.beat(self.round_trip_s)
            self.now += MOMENT_S

    def beat(self, delay_s):
        """The workers form a chain, and their heartbeats wait in the queue."""
        if round(self.now / MOMENT_S) % 80 == 0:
            clocks_s = [budget.shared_s - delay_s for budget in self.budgets]
            for n, budget in enumerate(self.budgets):
                budget.hear_clock(max(clocks_s[max(0, n - 1) : n + 2]))

    def answer(self, delay_s):
        """The grants of this moment are answered after the delay."""
        now, self.now = self.now, self.now + delay_s
        for budget in self.budgets:
            budget.note_answer(delay_s)
        self.now = now


@pytest.mark.parametrize("bytes_per_s", [30e6, 1e9, 20e9])
@pytest.mark.parametrize("round_trip_s", [MOMENT_S, 0.03, 0.1])
def test_workers_fill_a_hop_and_do_not_take_each_others_queue_for_a_longer_path(bytes_per_s, round_trip_s):
    hop = Hop(bytes_per_s, round_trip_s)
    hop.run(10)
    used, longest_queue_s = hop.run(30)
    assert used > 0.95
    assert longest_queue_s < SHORT_QUEUE_S


def test_slow_workers_are_not_crowded_out_by_another_programs_deep_queue():
    hop = Hop(WORKERS * 2e6, 0.3)
    hop.run(20)
    assert hop.run(10)[0] > 0.9


def test_a_starved_worker_soon_has_as_much_as_the_others():
    hop = Hop(800e6)
    hop.run(3)
    hop.budgets[0].bytes_per_s = 1e6
    hop.run(3)
    assert hop.budgets[0].bytes_per_s > 0.9 * hop.bytes_per_s / WORKERS


@pytest.mark.parametrize("round_trip_s", [0.1, 0.4, 1.0])
def test_the_queue_shrinks_again_once_the_path_is_as_short_as_before(round_trip_s):
    hop = Hop(800e6, round_trip_s)
    hop.run(10)
    hop.round_trip_s = MOMENT_S
    hop.run(10)
    assert hop.run(4)[1] < SHORT_QUEUE_S


def test_the_first_answer_after_a_rest_shortens_a_long_round_trip():
    hop = Hop(800e6, 0.1)
    hop.run(10)
    hop.now += 10
    hop.answer(MOMENT_S)
    assert hop.budgets[0].round_trip_s == PathBudget(float).round_trip_s


@pytest.mark.parametrize("jump_s", [-3600.7, 3600.7])
def test_a_newcomers_clock_costs_no_bytes_for_long(jump_s):
    hop = Hop(800e6, 0.1)
    hop.run(10)
    hop.budgets[0].hear_clock(hop.budgets[0].shared_s + jump_s)
    hop.run(5)
    assert hop.run(4)[0] > 0.95


def test_a_lull_in_which_the_rank_was_stalled_is_corrected_by_the_next_answer():
    hop = Hop(800e6)
    hop.answer(0.1)
    hop.now += LULL_EVERY_S / 2
    hop.answer(0.03)
    hop.answer(0.06)
    assert hop.budgets[0].round_trip_s == 0.03


def test_faster_workers_are_not_crowded_out_by_another_programs_deep_queue():
    hop = Hop(WORKERS * 5e6, 0.3)
    hop.run(20)
    assert hop.run(10)[0] > 0.9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7460")
def test_workers_keep_their_rate_where_another_programs_queue_also_drops_their_packets():
    hop = Hop(WORKERS * 5e6, 0.15)
    hop.run(20, round_trips=2)
    assert hop.run(10, round_trips=2)[0] > 0.9


def test_a_newcomer_joins_the_lulls_although_its_heartbeats_wait_in_the_queue():
    hop = Hop(800e6)
    hop.run(10.9)
    hop.budgets[0] = PathBudget(lambda: hop.now)
    hop.run(10)
    assert hop.run(10)[1] < SHORT_QUEUE_S


def test_workers_fill_a_hop_that_has_become_much_longer():
    hop = Hop(800e6)
    hop.run(10)
    hop.round_trip_s = 0.2
    hop.run(20)
    assert hop.run(10)[0] > 0.9


@pytest.mark.parametrize("is_new", [False, True], ids=["after a drift", "in a new cluster"])
def test_the_queue_stays_short_although_the_workers_clocks_differ(is_new):
    hop = Hop(800e6, skew_s=LULL_EVERY_S / WORKERS)
    if is_new:  # The flood begins at once, after a seal that has taken each worker up to 40 ms to hear.
        for n, budget in enumerate(hop.budgets):
            budget.hear_clock(1e9 - n * MOMENT_S)
    else:
        hop.rest(4)
    hop.run(30)
    assert hop.run(10)[1] < SHORT_QUEUE_S
