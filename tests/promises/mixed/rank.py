"""A rank that obeys commands, so that one driver can lead ranks of three languages in lockstep.

Its arguments are the address, its rank, the number of ranks, the first step and the number of columns.
A command is a line of five integers, of which the first is a `Command`. The rank prints a line for each thing
that the bridge has told it, and then `done`.
"""

import sys
import time
from enum import IntEnum

import tailrace
from tests.promises.mixed import data


class Command(IntEnum):
    DECLARE = 1
    """Takes the number of blocks. A line with the first row and the height of each block follows."""
    PUT = 2
    """Takes the salt, whether it is a checkpoint, the first particle and the number of particles."""
    WAIT = 3
    CLOSE = 4


def read_numbers() -> list[int]:
    return [int(word) for word in input().split()]


def main(address: str, rank: int, size: int, step: int, columns: int) -> None:
    bridge, command, blocks, pending = None, None, [], []
    while command != Command.CLOSE:
        command, *numbers = read_numbers()
        if command == Command.DECLARE:
            spans = [read_numbers() for _ in range(numbers[0])]
            blocks = [range(first, first + height) for first, height in spans]
            whole = (data.ROWS, columns)
            arrays = {
                "phi": [
                    tailrace.Block(whole, (first, 0), (height, columns), "f4") for first, height in spans
                ],
                "e": tailrace.Particles({"id": "i8", "x": "f8"}),
            }
            if bridge:
                bridge.redistribute(arrays)
            else:
                bridge = tailrace.Bridge(address, rank=rank, size=size, arrays=arrays, first_step=step)
        elif command == Command.PUT:
            salt, is_checkpoint, first, count = numbers
            phi = [data.field(salt, columns // data.PATTERN, rows) for rows in blocks]
            particles = data.particles(salt, first, count)
            began = time.monotonic()
            receipt = bridge.put({"phi": phi, "e": particles}, time=step, checkpoint=bool(is_checkpoint))
            print("put", receipt.step, time.monotonic() - began)
            print("sent", receipt.step, receipt.nbytes / sum(block.nbytes for block in phi))
            if rank == 0:
                print("id", receipt.step, bridge.id)
            for array in (*phi, *particles.values()):
                array[...] = -1
            pending.append(receipt)
            step += 1
        elif command == Command.WAIT:
            print("ready", step, int(bridge.wait_for_analysis(60)))
        else:
            for receipt in pending:
                receipt.wait(60)
            print("undelivered", step, len(bridge.close().undelivered))
        for receipt in [receipt for receipt in pending if receipt.status != "pending"]:
            print("verdict", receipt.step, int(receipt.status == "accepted"))
            pending.remove(receipt)
        print("done", flush=True)


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
