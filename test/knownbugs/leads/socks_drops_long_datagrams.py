"""C32, K23: the SOCKS5 proxy drops a UDP datagram above 1,392 bytes instead of fragmenting it. --control sends 1,392 bytes."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        plan_passes(cluster, [(0, 600)])
        receiver, byte_count = cluster.namespaces["sat-001"].create_socket(socket.SOCK_DGRAM), 1392 if is_control else 1400
        receiver.bind(("0.0.0.0", 7000))
        receiver.settimeout(8)
        proxy = cluster.start_command("a1", "connect")
        time.sleep(3)
        with cluster.core.create_socket() as control, cluster.core.create_socket(socket.SOCK_DGRAM) as sender:
            control.connect(("127.0.0.1", 1080))
            control.sendall(b"\5\1\0" + b"\5\3\0\1" + bytes(6))
            port = int.from_bytes(control.recv(12, socket.MSG_WAITALL)[-2:], "big")
            sender.sendto(b"\0\0\0\1" + socket.inet_aton(cluster.payload_addresses["sat-001", "alpha"]) + (7000).to_bytes(2, "big") + bytes(byte_count), ("127.0.0.1", port))
            with contextlib.suppress(TimeoutError):
                return len(receiver.recv(9000)) != byte_count, f"the datagram of {byte_count} bytes arrived"
        proxy.terminate()
        return True, f"the datagram of {byte_count} bytes did not arrive; connect printed {proxy.communicate(timeout=40)[1].decode().splitlines()[-1:]}"


run_reproduction(reproduce_bug)
