#!/usr/bin/env python3
"""A stream with --after misses an uplink-only pass (or, with --no-backhaul, a staged pass) that delivers its dependency."""
import sys
import time

from harness.cluster import Cluster
from harness.network import RecordingServer
from harness.passes import start_pass
from harness.script import parse_time, require_result, run_reproduction, sleep_until
from harness.streams import get_stream, run_json_command


def reproduce_bug(is_control):
    with Cluster() as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        origin, has_backhaul = time.time(), "--no-backhaul" not in sys.argv
        cluster.apply_plan([("gs-01", "sat-001", origin + 7, origin + 15, 2_000_000, 0 if has_backhaul else 50_000_000), ("gs-02", "sat-001", origin + 22, origin + 600, 2_000_000, 50_000_000)])
        sleep_until(origin + 3)
        first = run_json_command(cluster, "send", "sat-001:9000", data=b"first")
        second = run_json_command(cluster, "send", "sat-001:9000", "--lifetime", "60s", *([] if is_control else ["--after", first["stream_id"]]), data=b"second")
        if not has_backhaul:
            sleep_until(origin + 6)
            cluster.partition_node("gs-01", cluster.gateways)
        sleep_until(origin + 25)
        arrivals = {entry["data"].decode(): round(entry["accepted_at"] - origin, 1) for entry in server.connections}
        require_result(arrivals.get("first", 99) < 10, f"arrivals is {arrivals}, expected the first command at AOS (7 s)")
        state = get_stream(cluster, second["stream_id"])["state"]
        return arrivals.get("second", 99) > 15, f"arrivals {arrivals}; the second command was estimated at {parse_time(second['estimated_delivery']) - origin:.1f} s, and is {state}"


run_reproduction(reproduce_bug)
