"""The feed gets placements and coordinators' answers, and its events are compared as short texts."""

import pickle

import pytest
from msgspec.structs import replace

from tailrace.client.feed import events
from tailrace.client.feed.state_machine import JobFeed
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.job_records import JobRecord, JobVersion, KeptTranscript, Span
from tailrace.protocol.control.jobs import FOREVER, Steps
from tailrace.protocol.control.placement import JobEntry, Pipeline, Placement, Watermark
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state.snapshots import History, Segment
from tailrace.protocol.wire import messages as m

OLD, NEW = 1, 2


def program(number, run, job=OLD, analyses="x", steps=None, **options):
    pipelines = [Pipeline(number + n, name, steps or Steps(), 1) for n, name in enumerate(analyses)]
    return JobEntry(number, "edge", Leg.named(run), "running", 0, 0, pipelines, version=job, **options)


def recipe(*spans, job=OLD, ending=None, segments=(), **options):
    """A record with one version. `placed` joins those."""
    version = JobVersion(job, "edge", line=OLD, ending=ending, spans=[*spans], **options)
    return JobRecord("edge", [version], {OLD: History([*segments])})


def placed(recipes, *programs, epoch=1):
    """A span's program is listed unless it is forgotten."""
    versions = [version for record in recipes for version in record.versions]
    records = [replace(record, versions=versions) for record in recipes[-1:]]
    return Placement(epoch, run=programs[-1].run if programs else NO_LEG, records=records, jobs=[*programs])


DICT = recipe(Span(0, Leg("a"), 0, job=10), job=10, is_dict=True)


class Reader:
    def __init__(self, *analyses, job=OLD, **options):
        self.feed = JobFeed(analyses, **options)
        self.feed.follow(job)

    def see(self, *placement, **options):
        self.feed.see(placed(*placement, **options))
        return self.events()

    @property
    def polled(self):
        return [section.pipeline.id for section in self.feed.to_poll()]

    def hear(self, pipeline, steps=(), **options):
        """Each step's value is its number."""
        (section,) = (section for section in self.feed.to_poll() if section.pipeline.id == pipeline)
        records = [m.Record(step, Watermark(step + 1), "ok") for step in steps]
        values = [pickle.dumps(step) for step in steps]
        answer = m.Records(min(steps, default=section.fetched), records, [*map(len, values)], **options)
        self.feed.hear(section, answer, b"".join(values))
        return self.events()

    def events(self):
        return [text for event in iter(self.feed.next_event, None) if (text := described(event))]


def described(event):
    match event:
        case events.Published(section, result):
            assert result.value == (result.step if result.status == "ok" else None)
            return f"{result.run}:{result.step} {result.status}" + " late" * section.is_late
        case events.Missed(_, steps):
            return f"missed {steps[0]}-{steps[-1]}"
        case events.Began(job, run, analyses):
            return f"{job} began {run} with {''.join(analyses)}"
        case events.Refused(job, run, reason):
            return f"{job} refused {run}: {reason}"
        case events.Overtaken(section, before):
            return f"{section.run} overtaken at {before}"
        case events.Superseded(_, stops):
            return " ".join(f"{run} stops at {stop}" for run, stop in stops.items() if stop != FOREVER)
        case events.Replaced(job, successor):
            return f"{job} replaced by {successor}"
        case events.JobEnded(job, reason, is_forgotten):
            return f"{job} {'forgotten' if is_forgotten else 'ended'} {reason}".strip()


def test_a_dict_gives_its_results_and_ends_with_the_reason_that_its_coordinator_knows():
    reader, only = Reader(job=10), program(10, "a", job=10)
    assert reader.see([DICT], only) == ["10 began a with x"]
    assert reader.hear(10, [0, 1], ended=True, aborted=EndReason("aborted", "it blew up")) == [
        "a:0 ok",
        "a:1 ok",
    ]
    assert reader.feed.wants_placement and not reader.feed.has_ended
    assert reader.see([DICT], only) == ["10 ended it blew up"] and reader.feed.has_ended


def test_the_end_of_a_leg_is_not_taken_for_the_end_of_a_dict():
    reader = Reader(job=10)
    reader.see([DICT], program(10, "a", job=10))
    assert reader.hear(10, [0], ended=True, has_next_leg=True, epoch=2) == [] and reader.feed.wants_placement
    spans, kept = (
        [Span(0, Leg("a"), 0, 1, 10), Span(1, Leg("a", 1), 1, job=20)],
        KeptTranscript(Leg("a"), 10, (), 0),
    )
    transcript = recipe(*spans, job=10, is_dict=True, transcript=kept)
    assert reader.see([transcript], program(10, "a", 10), program(20, "a+1", 10), epoch=2) == [
        "10 began a+1 with x"
    ]
    assert reader.hear(10, [0], ended=True, has_next_leg=True, epoch=2) == ["a:0 ok"]
    assert reader.hear(20, [1]) == ["a+1:1 ok"]


def test_a_dicts_analysis_ends_with_its_last_step_although_the_job_goes_on():
    reader = Reader("x")
    placement = (
        [recipe(Span(0, Leg("a"), 0, job=10), is_dict=True, transcript=KeptTranscript(Leg("a"), 10, (), 0))],
        program(10, "a", steps=Steps(0, 2)),
    )
    reader.see(*placement)
    reader.hear(10, [0, 1], ended=True)
    assert reader.see(*placement) == ["1 ended"]


def test_legs_without_a_program_are_skipped_in_their_place_once_a_program_tells_their_steps():
    reader, gaps = Reader(), [Span(0, Leg("a"), 0, 3), Span(1, Leg("a", 1), 3, 5, refusal="no room")]
    assert reader.see([recipe(*gaps, Span(2, Leg("a", 2), 5))]) == ["1 refused a+1: no room"]
    served = recipe(*gaps, Span(2, Leg("a", 2), 5, job=10))
    assert reader.see([served], program(10, "a+2", steps=Steps(6, stride=2))) == [
        "1 began a+2 with x",
        *("a:0 skipped", "a:2 skipped", "a+1:4 skipped"),
    ]


def test_a_run_that_ends_before_it_has_a_program_is_skipped_by_the_steps_of_another_runs():
    reader, first = Reader(), program(10, "a", steps=Steps(stride=2))
    served = Span(0, Leg("a"), 0, 2, 10, ending=NO_REASON)
    reader.see([recipe(served)], first)
    assert reader.hear(10, [0], ended=True) == ["a:0 ok"]
    early = Span(1, Leg("b"), 2, 5)
    assert reader.see([recipe(served, early)], first) == []  # Its next leg may still get a program.
    ended = recipe(served, early, Span(2, Leg("b", 1), 5, 7, ending=NO_REASON))
    assert reader.see([ended], first) == ["b:2 skipped", "b:4 skipped", "b+1:6 skipped"]


def test_a_section_has_a_backlog_until_it_has_given_what_was_published_when_it_was_first_read():
    reader = Reader()
    reader.see([recipe(Span(0, Leg("a"), 0, job=10))], program(10, "a"))
    (section,), backlogs = reader.feed.sections, []
    for step in range(3):
        backlogs.append(section.has_backlog)
        reader.hear(10, [step], latest=step + 2)
    assert backlogs == [True, True, False]


def test_a_program_that_is_withdrawn_leaves_its_steps_to_what_follows_it():
    reader, first = Reader(), Span(0, Leg("a"), 0, 1, 10)
    reader.see([recipe(first, Span(1, Leg("a", 1), 1, job=20))], program(10, "a"), program(20, "a+1"))
    reader.hear(10, [0], ended=True)
    assert (
        reader.see([recipe(first, Span(1, Leg("a", 1), 1))], program(10, "a")) == [] and reader.polled == []
    )
    assert reader.see([recipe(first, Span(1, Leg("a", 1), 1, 3))], program(10, "a")) == [
        "a+1:1 skipped",
        "a+1:2 skipped",
    ]


def test_a_hung_run_hides_no_later_one_and_its_results_come_late():
    reader, runs = Reader(), [Segment(Leg("a"), 0, 3), Segment(Leg("b"), 2, 2, follows=Leg("a"))]
    job = recipe(Span(0, Leg("a"), 0, 3, 10), Span(1, Leg("b"), 2, job=20), segments=runs)
    reader.see([job], program(10, "a"), program(20, "b"))
    assert reader.hear(10, [0]) == ["a:0 ok"] and reader.polled == [10]
    assert reader.hear(10) == [] and reader.polled == [10, 20]
    assert reader.hear(20, [2]) == ["a overtaken at 2", "a stops at 2", "b:2 ok"]
    assert reader.hear(10, [1]) == ["a:1 ok late"]


def test_a_later_leg_overtakes_only_an_analysis_that_the_cluster_calls_hung():
    reader, spans = Reader(), [Span(0, Leg("a"), 0, 3, 10), Span(1, Leg("a", 1), 3, job=20)]
    reader.see([recipe(*spans)], program(10, "a"), program(20, "a+1"))
    assert reader.hear(10) == [] and reader.polled == [10]
    assert reader.hear(10, is_hung=True) == [] and reader.polled == [10, 20]
    assert reader.hear(20, [3]) == ["a overtaken at 3", "a+1:3 ok"]


def test_the_legs_of_a_slow_run_keep_their_order_beside_a_later_run():
    spans = Span(0, Leg("a"), 0, 1, 10), Span(1, Leg("a", 1), 1, 2, 20), Span(2, Leg("b"), 2, job=30)
    (reader := Reader()).see([recipe(*spans)], program(10, "a"), program(20, "a+1"), program(30, "b"))
    assert reader.hear(10) == [] and reader.polled == [10, 30]
    assert reader.hear(30, [2])[-1] == "b:2 ok" and reader.polled == [10, 30]
    assert reader.hear(10, [0], ended=True) == ["a:0 ok late"] and reader.polled == [20, 30]


def test_a_program_that_gives_results_again_holds_back_the_later_ones_again():
    reader = Reader()
    reader.see(
        [recipe(Span(0, Leg("a"), 0, 3, 10), Span(1, Leg("b"), 3, job=20))],
        program(10, "a"),
        program(20, "b"),
    )
    reader.hear(10)
    assert reader.hear(10, [0]) == ["a:0 ok"] and reader.polled == [10]


def test_runs_keep_their_order_although_the_history_has_forgotten_the_first():
    job = recipe(
        Span(0, Leg("a"), 0, 2, 10), Span(1, Leg("b"), 2, job=20), segments=[Segment(Leg("b"), 2, 2)]
    )
    (reader := Reader()).feed.see(placed([job], program(20, "b")))
    assert [str(section.run) for section in reader.feed.sections] == ["a", "b"]


def test_skipped_steps_do_not_overtake_a_slow_program():
    reader = Reader()
    reader.see([recipe(Span(0, Leg("a"), 0, 1, 10), Span(1, Leg("a", 1), 1, 2))], program(10, "a"))
    assert reader.hear(10) == []
    assert reader.hear(10, [0], ended=True) == ["a:0 ok", "a+1:1 skipped"]


def test_each_analysis_advances_by_itself_and_a_later_run_may_add_one():
    reader, first = Reader(), Span(0, Leg("a"), 0, 1, 10)
    reader.see([recipe(first)], program(10, "a"))
    later = reader.see(
        [recipe(first, Span(1, Leg("b"), 1, job=20))], program(10, "a"), program(20, "b", OLD, "xy")
    )
    assert later == ["1 began b with xy"] and reader.polled == [10, 21]


@pytest.mark.parametrize(("joins_jobs", "polled"), [(False, [10, 20]), (True, [10])])
def test_a_name_is_followed_to_its_replacement(joins_jobs, polled):
    reader = Reader(follows_name=True, joins_jobs=joins_jobs)
    stopped = recipe(job=7, ending="cancelled")
    reader.see([stopped, recipe(Span(0, Leg("a"), 0, job=10))], program(10, "a"))
    jobs = [stopped, recipe(Span(0, Leg("a"), 0, 1, 10, ending=NO_REASON), ending="replaced")]
    placement = (
        [*jobs, recipe(Span(0, Leg("a"), 1, job=20), job=NEW)],
        program(10, "a"),
        program(20, "a", NEW),
    )
    assert reader.see(*placement) == ["1 replaced by 2", "2 began a with x"] and reader.polled == polled
    reader.hear(10, [0], ended=True)
    assert reader.see(*placement) == ["1 ended"] and not reader.feed.has_ended


def test_dropped_results_and_forgotten_programs_are_missed_once_each():
    reader = Reader()
    spans = [Span(0, Leg("a"), 0, 2, 10), Span(1, Leg("a", 1), 2, 4, 20), Span(2, Leg("a", 2), 4, job=30)]
    assert reader.see([recipe(*spans)], program(30, "a+2"))[1:] == ["missed 0-3"]
    (section,) = reader.feed.to_poll()
    reader.feed.hear(section, m.Records(4, oldest=6))
    assert reader.events() == ["missed 4-5"] and section.fetched == 6


@pytest.mark.parametrize("was_closed", [False, True])
def test_a_reader_that_sleeps_until_its_leg_is_merged_misses_only_the_unread_steps(was_closed):
    reader = Reader()
    reader.see([recipe(Span(0, Leg("a"), 0, 3 if was_closed else FOREVER, 10))], program(10, "a"))
    reader.hear(10, [0, 1])
    merged = recipe(Span(5, Leg("a", 5), 0, 9, 15), Span(6, Leg("a", 6), 9, job=70))
    missed = reader.see([merged], program(70, "a+6"))[1:]
    assert missed == (["missed 2-2", "missed 3-8"] if was_closed else ["missed 2-8"])


def test_skipped_steps_never_come_again_under_another_leg():
    """The scheduler merges old spans, and the merged one has the last one's leg and reason."""
    gaps = [Span(0, Leg("a"), 0, 1), Span(1, Leg("a", 1), 1, 2, refusal="no room")]
    last, served = Span(2, Leg("a", 2), 2, job=10), program(10, "a+2")
    assert "a:0 skipped" in Reader().see([recipe(*gaps, last)], served)
    assert Reader().see([recipe(replace(gaps[1], first=0), last)], served)[2:] == ["missed 0-1"]


@pytest.mark.parametrize(("count", "first"), [(1, 5), (2, 4), (3, 3), (4, 2), (9, 2)])
def test_counting_back_goes_through_skipped_legs_and_stops_at_a_forgotten_one(count, first):
    reader = Reader("x")
    spans = [Span(0, Leg("a"), 0, 2, 10), Span(1, Leg("a", 1), 2, 4), Span(2, Leg("a", 2), 4, job=30)]
    reader.feed.see(placed([recipe(*spans)], program(30, "a+2")))
    asked = reader.feed.count_back("x", count, {})
    assert reader.feed.count_back("x", count, {asked: 2}) is None
    assert reader.events()[1:] == [f"a+1:{step} skipped" for step in range(first, 4)]
    assert asked.fetched == (first - 6 if first >= 4 else 0)


def test_a_job_that_another_cluster_does_not_list_is_forgotten_but_not_by_a_scheduler_that_is_learning():
    reader = Reader()
    reader.see([recipe(Span(0, Leg("a"), 0, job=10))], program(10, "a"))
    assert reader.see([], epoch=0) == [] and reader.polled == [10]
    assert reader.see([]) + reader.see([]) == ["1 forgotten"]


def test_a_job_that_is_refused_for_its_last_leg_ends_with_that_reason():
    reader = Reader()
    spans = [Span(0, Leg("a"), 0, 1, 10), Span(1, Leg("a", 1), 1, 2, refusal="no room", ending=NO_REASON)]
    placement = [recipe(*spans, ending="finished")], program(10, "a")
    reader.see(*placement)
    *results, ended = reader.hear(10, [0], ended=True)
    assert results == ["a:0 ok", "a+1:1 skipped"]
    assert ended.endswith("before step 1, and the job was refused: no room")
