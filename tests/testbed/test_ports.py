import socket
import subprocess
import sys

from livestage.testbed.ports import reserve_port

PROGRAM = "from livestage.testbed.ports import reserve_port; print(*(reserve_port() for _ in range(60)))"


def test_port_is_reserved_once_and_can_be_bound():
    ports = [reserve_port() for _ in range(60)]
    ports += map(int, subprocess.check_output([sys.executable, "-c", PROGRAM]).split())
    assert len(set(ports)) == 120
    socket.create_server(("127.0.0.1", ports[0])).close()
