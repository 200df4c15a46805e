"""One stream that may not be staged is released by a later stream, and then blocks it in a pass without a backhaul.

In a gap, `send --no-staging` precedes three ordinary commands, which are staged. The station's backhaul is cut for the next pass.
--control leaves out the first stream.
"""
from harness.cluster import Cluster
from harness.network import RecordingServer
from harness.passes import plan_passes
from harness.script import run_reproduction, sleep_until
from harness.streams import get_stream, run_json_command


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        origin = plan_passes(cluster, [(0, 5), (18, 38), (46, 400)])
        sleep_until(origin + 7)
        first = None if is_control else run_json_command(cluster, "send", "sat-001:9000", "--no-staging", data=b"first")
        later = [run_json_command(cluster, "send", "sat-001:9000", data=b"later") for _ in range(3)]
        sleep_until(origin + 14)
        first_state = first and get_stream(cluster, first["stream_id"])["state"]
        staged_bytes = [sum(spool["staged_bytes"] for spool in get_stream(cluster, stream["stream_id"]).get("spools", [])) for stream in later]
        heal_partition = cluster.partition_node("gs-01", cluster.gateways)
        sleep_until(origin + 40)
        in_pass = [(entry["data"], entry["end"]) for entry in server.connections]
        heal_partition()
        sleep_until(origin + 51)
        is_released = first_state not in (None, "queued")
        return is_released or in_pass.count((b"later", "fin")) < 3, (f"the first stream was {first_state} in the gap; staged bytes of the later ones {staged_bytes}; "
                                                                     f"the pass without a backhaul delivered {in_pass}; {len(server.connections)} connections after the next pass")


run_reproduction(reproduce_bug)
