"""Which of several jobs' steering values reaches rank 0."""

from tailrace.protocol.control.placement import Watermark
from tailrace.protocol.control.progress_report import PipelineSummary, ProgressReport
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.protocol.control.steering import Setting, encode
from tailrace.scheduler.flow.steering import take_settings

OLD, NEW = 1, 2


def test_the_backlog_of_a_replaced_job_never_overwrites_a_later_steps_value():
    run_state = RunState(cursors={OLD: Cursor(0, Watermark(3)), NEW: Cursor(10, Watermark(10))})
    seen = []
    for pipeline, step, name in (
        (OLD, 3, "at"),
        (NEW, 10, "at"),
        (OLD, 4, "at"),
        (OLD, 5, "other"),
        (NEW, 11, "at"),
    ):
        summary = PipelineSummary(settings={pipeline: Setting(step, name, encode(step))})
        run_state = take_settings(run_state, ProgressReport(pipelines=summary))
        seen.append(run_state.schedule.steering[name].decode())
    assert seen == [3, 10, 10, 5, 11]
