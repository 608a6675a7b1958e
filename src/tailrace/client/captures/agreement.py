"""A digest of what a stream's reader has asked for, on which all of its readers must agree.

The bytes of their programs would not do. Pickles of the same code differ from process to process, for example
in the order of a set.
"""

from collections.abc import Iterable
from typing import Any

from msgspec import msgpack

from tailrace.campaign.identity.digests import Digests
from tailrace.executor import program
from tailrace.executor.copies.opened import Opened
from tailrace.protocol.control.jobs import JobSpec


class _TaskDigests(Digests):
    has_functions = True

    def parts(self, value: Any) -> Iterable[Any]:
        return ("copy", *value.values) if isinstance(value, Opened) else super().parts(value)


def digest_of(spec: JobSpec, priority: int) -> str:
    (analysis,) = spec.analyses
    open_page = program.PageOpener(analysis.program)
    pages = [tuple(open_page(number)) for number in sorted(analysis.program.pages)]
    outline = msgpack.encode((spec.run, priority, analysis.steps, analysis.reads.contents, analysis.shards))
    return _TaskDigests({}).of([outline, pages])
