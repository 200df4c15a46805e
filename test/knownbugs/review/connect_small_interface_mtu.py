"""`connect` must upload at the path's rate when its interface has an MTU below 1,480 (B6, B7, docs/edge.md#loss-and-path-mtu).

Trigger: the engineer's interface has MTU bytes (default 1400), as in another VPN, a mobile network or a cloud machine.
The path is clean, with a round trip of 80 ms. The control has an MTU of 1,500. --forward uses a forward instead of --tun.
"""
from netcluster import *

UPLOAD_BYTES, LIMIT_S = 4_000_000, 60


def run(is_control):
    with Cluster(station_count=1, paths={"a1": (0.04, 0, 0)}) as cluster:
        server = RecordingServer(cluster, "sat-001", 7000, b"ok")
        plan_passes(cluster, [(0, 500)], 50_000_000)
        cluster.namespaces["a1"].run_shell(f"ip link set eth0 mtu {1500 if is_control else os.environ.get('MTU', 1400)}")
        if "--forward" in sys.argv:
            cluster.commands["a1"], address = [PASSVPN, "connect", "--forward", "2000=sat-001:7000", "--profile", cluster.profile_paths["a1"]], ("127.0.0.1", 2000)
            cluster.start_node("a1")
        else:
            cluster.start_tunnel("a1")
            address = ("10.128.1.2", 7000)
        if not wait_until(lambda: "using" in cluster.read_log("a1"), 20):
            raise SetupError("connect selected no gateway")

        def upload_bytes():
            with cluster.namespaces["a1"].create_socket() as connection, contextlib.suppress(OSError):
                connection.connect(address)
                connection.sendall(bytes(UPLOAD_BYTES))
                connection.shutdown(socket.SHUT_WR)
                connection.recv(2)

        start = time.time()
        start_thread(upload_bytes).join(LIMIT_S)
        duration_s, byte_count = time.time() - start, sum(len(entry["data"]) for entry in server.connections)
        rate_bps = 8 * byte_count / duration_s
        return rate_bps < 2e6, (f"{byte_count} of {UPLOAD_BYTES} bytes arrived in {duration_s:.1f} s, which is {rate_bps / 1e6:.2f} Mbit/s; "
                                f"connect's last line: {cluster.read_log('a1').splitlines()[-1]}")


run_reproduction(run)
