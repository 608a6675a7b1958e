"""An analysis that is left out of a leg takes none of the memory that kept its job from fitting."""

from msgspec.structs import replace

from tailrace.protocol.control.by_partition import NO_AMOUNTS
from tailrace.protocol.control.jobs import AnalysisSpec, JobSpec
from tailrace.protocol.wire import documents
from tailrace.scheduler.jobs.borders import leaving_out
from tests.unit.machines import job_document


def test_a_left_out_analysis_keeps_no_size_but_that_of_its_jobs_transcript():
    job = documents.unpack(job_document("job"), JobSpec)
    sizes = {name: 1 for name in AnalysisSpec.__struct_fields__ if name.endswith("_bytes")}
    job = replace(job, analyses=[replace(job.analyses[0], **sizes)])
    (idle,) = leaving_out.without(job, ["job"]).analyses
    assert [name for name in sizes if getattr(idle, name) not in (0, NO_AMOUNTS)] == ["transcript_bytes"]
