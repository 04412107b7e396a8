import socket
import threading
import time
from functools import partial

import pytest

from livestage.testbed.namespaces import NamespaceError, run_isolated
from livestage.testbed.network import ShapedNetwork

pytestmark = pytest.mark.cluster
PORT = 7000


def create_socket(network, name, kind=socket.SOCK_STREAM):
    return network.get_namespace(name).call(partial(socket.socket, socket.AF_INET, kind))


def measure_mbps(network, source, target, byte_count):
    with create_socket(network, target) as listener, create_socket(network, source) as sender:
        listener.bind((network.get_address(target), 0))
        listener.listen()
        sender.connect(listener.getsockname())
        receiver, _ = listener.accept()
        thread = threading.Thread(target=sender.sendall, args=(bytes(byte_count),))
        buffer, remaining = bytearray(1 << 20), byte_count
        start_s = time.monotonic()
        thread.start()
        while remaining:
            remaining -= receiver.recv_into(buffer)
        elapsed_s = time.monotonic() - start_s
        thread.join()
        receiver.close()
    return byte_count * 8 / 1e6 / elapsed_s


def find_reachable_pairs(network, names):
    sockets = {name: create_socket(network, name, socket.SOCK_DGRAM) for name in names}
    for name, endpoint in sockets.items():
        endpoint.bind((network.get_address(name), PORT))
        endpoint.settimeout(0.1)
    for source, endpoint in sockets.items():
        for target in set(names) - {source}:
            endpoint.sendto(source.encode(), (network.get_address(target), PORT))
    pairs = set()
    for target, endpoint in sockets.items():
        with endpoint, pytest.raises(TimeoutError):
            while True:
                pairs.add(endpoint.recv(16).decode() + target)
    return pairs


def test_links_are_shaped_in_both_directions_and_can_change():
    def measure():
        network = ShapedNetwork({"slow": 10, "fast": 1000})
        rates = [measure_mbps(network, *pair, 1_000_000) for pair in (("slow", "fast"), ("fast", "slow"))]
        network.set_links({"slow": 40})
        return rates, measure_mbps(network, "fast", "slow", 4_000_000), network.read_traffic()

    rates, changed_rate, traffic = run_isolated(measure)
    assert all(5 < rate < 10 for rate in rates)
    assert 20 < changed_rate < 40
    assert traffic["slow"][0] > 1_000_000 and traffic["slow"][1] > 5_000_000


def test_faults_drop_exactly_the_selected_traffic_and_can_overlap():
    def inject():
        network = ShapedNetwork(dict.fromkeys("abc", 100))
        all_pairs = {"ab", "ac", "ba", "bc", "ca", "cb"}
        heal_input = network.drop_packets(["a"], "in")
        assert find_reachable_pairs(network, "abc") == all_pairs - {"ba", "ca"}
        heal_partition = network.partition(["a", "b"])
        assert find_reachable_pairs(network, "abc") == {"ab"}
        heal_input()
        assert find_reachable_pairs(network, "abc") == {"ab", "ba"}
        heal_partition()
        heal_output = network.drop_packets(["c"], "out")
        assert find_reachable_pairs(network, "abc") == all_pairs - {"ca", "cb"}
        heal_output()
        assert find_reachable_pairs(network, "abc") == all_pairs

    run_isolated(inject)


def test_dropped_packets_cause_a_timeout_and_no_error_reply():
    def connect():
        network = ShapedNetwork({"a": 100})
        address = (network.get_address("a"), PORT)
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(address, timeout=5)
        network.drop_packets(["a"])
        with pytest.raises(TimeoutError):
            socket.create_connection(address, timeout=0.3)

    run_isolated(connect)


def test_the_network_of_the_host_is_never_configured():
    with pytest.raises(NamespaceError, match="isolate_process"):
        ShapedNetwork({"a": 100})
