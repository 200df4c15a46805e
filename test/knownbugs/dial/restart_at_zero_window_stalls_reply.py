"""C49, C50: a reply that waits behind a zero window never continues after the edge is rebuilt.

The client sends a 10-byte request. The server answers with an 8-byte length line, and then more bytes than the downlink limit.
The spacecraft restarts (SIGTERM) while the window is zero. --control has no restart. --long-request has a request of 100 bytes.
--downward has the server on the device, a full uplink queue and a rolling restart of the gateways.
"""
from netcluster import *

BODY = os.urandom(9_000_000)
HEADER = b"%d\n" % len(BODY)


def reproduce_bug(is_control):
    is_downward = "--downward" in sys.argv
    receiver, sender = ("a1", "sat-001") if is_downward else ("sat-001", "a1")
    request = b"get image".ljust(99 if "--long-request" in sys.argv else 9) + b"\n"
    with Cluster(station_count=1, queue_limit_bytes=4 << 20 if is_downward else 0, spacecraft_settings={"downlink_limit_bytes": 4 << 20}) as cluster:
        cluster.start_tunnel("a1")
        listener = cluster.listen_tcp(receiver, 9000)
        listener.settimeout(20)
        start_pass(cluster, 50_000_000)
        client = cluster.namespaces[sender].create_socket()
        client.connect((cluster.get_device_address("a1") if is_downward else cluster.payload_addresses["sat-001", "alpha"], 9000))
        client.sendall(request)
        server, _ = listener.accept()
        require_result(server.recv(len(request), socket.MSG_WAITALL) == request, "the request did not arrive")
        server.sendall(HEADER)
        require_result(client.recv(100) == HEADER, "the length line did not arrive")
        end_pass(cluster)
        received = bytearray()

        def read_reply():
            while chunk := client.recv(1 << 16):
                received.extend(chunk)

        start_thread(server.sendall, BODY)
        start_thread(read_reply)
        require_result(wait_until(lambda: "persist" in cluster.namespaces[receiver].run_shell("ss -tno sport = :9000"), 15), "the window did not close")
        time.sleep(3)
        for name in [] if is_control else cluster.gateways if is_downward else ["sat-001"]:
            restart_node(cluster, name, signal.SIGTERM)
            time.sleep(3)
        plan_passes(cluster, [(1, 3000)], 50_000_000)
        is_complete = wait_until(lambda: len(received) == len(BODY), int(os.environ.get("TIMEOUT_S", "45")))
        print(cluster.namespaces[receiver].run_shell("ss -tnoi sport = :9000"))
        start_pass(cluster, 50_000_000)
        states = [(row["state"], row.get("reason")) for row in list_streams(cluster) if row["port"] != 8999]
        return not is_complete or received != BODY, f"the client has {len(received)} of {len(BODY)} bytes in a usable pass; the stream is {states}"


run_reproduction(reproduce_bug)
