"""A simulation that is killed the moment its first few ranks have a step accepted: ADDRESS OUT HOW_MANY."""

import itertools
import signal
import sys
import time
from pathlib import Path

from tests.checker.ranks import Ranks
from tests.promises.harness.run import FIELD, PERIOD_S
from tests.system import PATIENCE_S

FULL_STEPS = 5


def main(address: str, out: str, how_many: str) -> None:
    everyone, first_few = range(FIELD.size), int(how_many)
    ranks = Ranks(address, FIELD, everyone, Path(out))
    assert ranks.wait_for_analysis(time.time() + PATIENCE_S)
    accepted = 0
    for step in itertools.count():
        receipts = ranks.put(step, everyone[:first_few], wait=True)
        for receipt in receipts:
            receipt.wait(PATIENCE_S)
        accepted += all(receipt.status == "accepted" for receipt in receipts)
        if accepted > FULL_STEPS:
            ranks.log_changes()
            signal.raise_signal(signal.SIGKILL)
        ranks.put(step, everyone[first_few:])
        time.sleep(PERIOD_S)


if __name__ == "__main__":
    main(*sys.argv[1:])
