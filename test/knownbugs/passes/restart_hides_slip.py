#!/usr/bin/env python3
"""witness-7: a command that misses a faded uplink-only pass gets no `delayed` event if the spacecraft then restarts.

With --no-backhaul, it is saved in a two-way pass whose station has just lost its backhaul. --control omits the restart.
"""
from netcluster import *


def reproduce_bug(is_control):
    is_cut_off = "--no-backhaul" in sys.argv
    with Cluster() as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        origin = time.time()
        cluster.apply_plan([("gs-01", "sat-001", origin + 6, origin + 11, 2_000_000, 50_000_000 if is_cut_off else 0),
                            ("gs-02", "sat-001", origin + 18, origin + 600, 2_000_000, 50_000_000)])
        sleep_until(origin + (8 if is_cut_off else 3))
        end_partition = cluster.partition_node("gs-01", cluster.gateways) if is_cut_off else cluster.partition_node("sat-001", ["radio-1"], "in")
        stream = run_json_command(cluster, "send", "sat-001:9000", data=b"command")
        estimate_s = parse_time(stream["estimated_delivery"]) - origin
        require_result(estimate_s < 11, f"the estimate of {estimate_s:.1f} s is after the first pass")
        sleep_until(origin + 13)
        end_partition()
        if not is_control:
            restart_node(cluster, "sat-001")
        require_result(wait_until(lambda: get_stream(cluster, stream["stream_id"])["state"] == "delivered", 30), "the command was not delivered")
        time.sleep(2)
        arrival_s = server.connections[0]["accepted_at"] - origin
        require_result(arrival_s > 17, f"the command arrived at {arrival_s:.1f} s, before the second pass")
        kinds = [event["kind"] for event in cluster.list_events("a1") if event.get("stream_id") == stream["stream_id"]]
        return "delayed" not in kinds, f"estimated at {estimate_s:.1f} s, arrived at {arrival_s:.1f} s, events {kinds}"


run_reproduction(reproduce_bug)
