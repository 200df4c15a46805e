"""After the documented correction of cluster time, a pass without a backhaul carries nothing until a two-way pass has had one.

The gateways reboot 1 h ahead, have one pass, and are then corrected. A command is saved, and the station is cut off 3 s before the next AOS.
Expected: the payload gets it in that pass. --control has the same restarts with correct clocks.
"""
from mixedcluster import *


def reproduce_bug(is_control):
    with create_cluster(station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        cluster.open_pass()
        cluster.correct_clocks(0 if is_control else 3600, is_reboot=True)
        cluster.open_pass()
        cluster.close_pass()
        cluster.correct_clocks(0)
        time.sleep(3)
        stream_id = send_stream(cluster, b"fire thruster")
        cluster.plan_contacts([("gs-01", 8, 20, 2_000_000, 50_000_000)])
        time.sleep(5)
        spools = get_stream(cluster, stream_id).get("spools")
        cluster.partition_node("gs-01", cluster.gateways)
        is_delivered = wait_until(lambda: server.connections and server.connections[0]["end"], 16)
        return not is_delivered, f"the payload got {len(server.connections)} connections; spools before AOS: {spools}"


run_reproduction(reproduce_bug)
