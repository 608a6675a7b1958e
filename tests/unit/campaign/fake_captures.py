"""What the tests of saving captures use in place of a cluster's."""

from types import SimpleNamespace


def whole_capture(step, nbytes, save):
    source = SimpleNamespace(final_steps=lambda event, timeout_s: None)
    return SimpleNamespace(step=step, nbytes=nbytes, save=save, _source=source, _event=None)
