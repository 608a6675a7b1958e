"""The errors that analysts and operators can meet. A rank meets none of them."""


class ClusterError(RuntimeError):
    """The cluster cannot be reached, or cannot do what was asked."""


class JobRefused(ClusterError):
    """The cluster will not run a job. The message has the cause and the way out."""


class CaptureLost(ClusterError):
    """The cluster no longer has a capture. The message says why."""


class ResultsMissed(ClusterError):
    """A reader fell behind the retained results. Reading on continues after `steps`."""

    def __init__(self, analysis: str, steps: range) -> None:
        super().__init__(
            f"the results of {analysis!r} for steps {steps[0]} to {steps[-1]} are no longer retained; "
            f"read on, or pass start={steps[-1] + 1}"
        )
        self.steps = steps
