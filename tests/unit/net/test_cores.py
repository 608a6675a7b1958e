"""A thread that is woken on another core than its waker's gets all of its cores back."""

import os
import threading

import pytest

from tailrace.net.system import _cores


@pytest.fixture
def sleeper():
    (thread := threading.Thread(target=(done := threading.Event()).wait)).start()
    yield thread.native_id
    done.set()
    thread.join()


def cores_during_waking(thread, waker_cores):
    seen = []

    def wake():
        os.sched_setaffinity(0, waker_cores)
        _cores.wake_elsewhere(os.getpid(), thread, lambda: seen.append(os.sched_getaffinity(thread)))

    (waker := threading.Thread(target=wake)).start()
    waker.join()
    return seen


def test_a_thread_lacks_only_the_wakers_core_and_only_while_it_is_woken(sleeper):
    cores = os.sched_getaffinity(0)
    assert cores_during_waking(sleeper, {min(cores)}) == [cores - {min(cores)} or cores]
    assert os.sched_getaffinity(sleeper) == cores


def test_a_waking_that_fails_gives_the_core_back(sleeper):
    with pytest.raises(ZeroDivisionError):
        _cores.wake_elsewhere(os.getpid(), sleeper, lambda: 1 / 0)
    assert os.sched_getaffinity(sleeper) == os.sched_getaffinity(0)


def test_a_thread_that_is_not_known_yet_is_not_taken_for_the_caller():
    cores, seen = os.sched_getaffinity(0), []
    _cores.wake_elsewhere(os.getpid(), 0, lambda: seen.append(os.sched_getaffinity(0)))
    assert seen == [cores]
