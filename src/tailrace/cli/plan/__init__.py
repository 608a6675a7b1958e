"""`tailrace plan`: what would become of recipes on a cluster, found out without one."""

from tailrace.cli.plan.rehearsal import Cluster
from tailrace.cli.plan.report import make_plan, show
from tailrace.cli.plan.runs import imagined_run

__all__ = ["Cluster", "imagined_run", "make_plan", "show"]
