"""How a shell carries out a state machine's actions."""

from unittest import mock

from tailrace.net.shell import Shell
from tailrace.protocol.state_machine import Dial, Send, Use
from tailrace.protocol.wire.messages import Beat


def test_an_error_from_the_system_costs_one_link_and_no_later_action():
    shell, broken, sound = Shell(mock.Mock()), mock.Mock(), mock.Mock()
    shell.connections = {1: broken, 2: sound}
    shell.flush_soon = mock.Mock()
    shell.dial = broken.send = mock.Mock(side_effect=OSError("Too many open files"))
    shell.carry_out([Dial(-1, "peer", Use.PLAIN), Send(1, Beat(), b""), Send(2, Beat(), b"")])
    shell.machine.lose.assert_called_once_with(-1, mock.ANY)
    broken.fail.assert_called_once()
    sound.send.assert_called_once_with(Beat(), b"")
