"""C33, B5: the second of two passes without a backhaul carries only part of its volume, because a spool is limited to a third of the station's 512 MiB.

Each pass has 135 MB, the volume of 9 minutes at 2 Mbit/s, in 27 s. --control keeps the first station's backhaul.
--restart uses a tenth of the volume, and restarts the shard's leader between the passes; its control leaves out that restart.
"""
from netcluster import *

HAS_RESTART = "--restart" in sys.argv
UPLINK_BPS, PASS_S = 4_000_000 if HAS_RESTART else 40_000_000, 27


def reproduce_bug(is_control):
    with Cluster(gateway_settings={"staging_lead_s": 20} if HAS_RESTART else None) as cluster:  # As in a real gap, staging starts after the restart.
        listener, received = cluster.listen_tcp("sat-001", 7000), [0]

        def count_bytes():
            connection = listener.accept()[0]
            while chunk := connection.recv(1 << 18):
                received[0] += len(chunk)

        start_thread(count_bytes)
        sleep_until(plan_passes(cluster, [(0, 4)]) + 5)
        send_stream(cluster, bytes(UPLINK_BPS // 8 * 58))
        origin, passes, volumes = time.time(), (("gs-01", 20), ("gs-02", 80)), []
        cluster.apply_plan([(station, "sat-001", origin + start, origin + start + PASS_S, UPLINK_BPS, 50_000_000) for station, start in passes])
        for station, start in passes:
            sleep_until(origin + start - 2)
            if station == "gs-02" or HAS_RESTART or not is_control:
                cluster.partition_node(station, cluster.gateways)
            sleep_until(origin + start + PASS_S + 2)
            volumes.append(received[0] - sum(volumes))
            if HAS_RESTART and station == "gs-01" and not is_control:
                leader = cluster.get_leader("sat-001")
                cluster.stop_node(leader, signal.SIGTERM)
                cluster.start_node(leader)
        require_value(volumes[0] > 0.8 * UPLINK_BPS / 8 * PASS_S, f"the first pass carried only {volumes[0]} bytes")
        return volumes[1] < 0.8 * volumes[0], f"the passes delivered {[volume // 10**6 for volume in volumes]} MB"


run_reproduction(reproduce_bug)
