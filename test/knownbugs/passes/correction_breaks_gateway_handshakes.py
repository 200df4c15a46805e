"""C49, B5: after the documented correction of cluster time, a connected device ignores every gateway's handshake.

The clocks are 1 h ahead, and each gateway restarts once, so that the device gets a handshake initiation. The clocks are corrected.
A payload then connects to the device, a stock client ($WIREGUARD_GO). Then each gateway is killed in turn, and the payload connects again.
Expected: each connection arrives within 20 s. --control has the same restarts with correct clocks.
"""
from mixedcluster import *


def reproduce_bug(is_control):
    with create_cluster(0 if is_control else 3600, station_count=1) as cluster:
        cluster.start_tunnel("a1", os.environ["WIREGUARD_GO"])
        server = RecordingServer(cluster, "a1", 8000)

        def measure_delay(timeout_s):
            started_at, count = time.time(), len(server.connections)
            with cluster.namespaces["sat-001"].create_socket() as sender:
                sender.connect((cluster.get_device_address("a1"), 8000))
                sender.sendall(b"telemetry")
            return round(time.time() - started_at, 1) if wait_until(lambda: len(server.connections) > count, timeout_s) else None

        cluster.open_pass()
        require_result(measure_delay(20) is not None, "the first connection did not arrive")
        for name in cluster.gateways:
            restart_node(cluster, name, signal.SIGTERM, 1)
            time.sleep(2)
        cluster.correct_clocks(0)
        time.sleep(3)
        if "station" in os.environ.get("OLD_ROLES", ""):
            restart_node(cluster, "gs-01")
        cluster.open_pass()
        timeout_s = int(os.environ.get("TIMEOUT_S", "30"))
        delays = [measure_delay(timeout_s)]
        for name in cluster.gateways:
            if delays[-1] is not None:
                cluster.stop_node(name)
                delays.append(measure_delay(timeout_s))
                cluster.start_node(name)
                time.sleep(3)
        return any(delay is None or delay > 20 for delay in delays), f"delays in seconds (None is over {timeout_s}): {delays}"


run_reproduction(reproduce_bug)
