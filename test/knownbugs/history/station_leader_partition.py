"""C42, B5: if the path between a station and the shard's leader drops all packets, nothing is relayed, and the pass is lost.

The station still reaches both other gateways. The partition starts 5 s into a pass, and lasts up to PARTITION_S (default 100).
--control partitions the station from a follower instead.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1, log_level=os.environ.get("LOG_LEVEL", "info")) as cluster:
        server, partition_s = RecordingServer(cluster, "sat-001", 9000), int(os.environ.get("PARTITION_S", "100"))
        sleep_until(plan_passes(cluster, [(0, 540)]) + 5)
        leader = cluster.get_leader("sat-001")
        cluster.partition_node("gs-01", [next(name for name in cluster.gateways if (name != leader) == is_control)])
        partitioned_at = time.time()
        run_json_command(cluster, "send", "sat-001:9000", data=b"take image\n")
        wait_until(lambda: server.connections, partition_s)
        delay_s = time.time() - partitioned_at
        relays = {path["relay"] for path in cluster.call_api("operator", "GET", "status")[1]["paths"] if path.get("relay")}
        return delay_s > 15, f"the command was {'' if server.connections else 'not '}delivered {delay_s:.1f} s after the partition began; relays in status: {sorted(relays)}"


run_reproduction(reproduce_bug)
