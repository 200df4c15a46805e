#!/usr/bin/env python3
"""Two expired commands block a pass without a backhaul, if the first was staged for a failed pass, and the second, never staged, expired earlier.

The control omits the second command.
"""
import time

from harness.cluster import Cluster
from harness.network import RecordingServer
from harness.passes import start_pass
from harness.script import format_time, run_reproduction, sleep_until
from harness.streams import send_stream


def reproduce_bug(is_control):
    with Cluster() as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        origin = time.time()
        cluster.set_radio_conditions([{"station": "gs-02", "spacecraft": "sat-001", "start": format_time(origin + 4), "end": format_time(origin + 9), "delay_ms": 5, "loss": 1, "burst_frames": 0}])
        spans = [("gs-02", 5, 8), ("gs-01", 14, 24), ("gs-01", 3000, 3600)]
        cluster.apply_plan([(station, "sat-001", origin + start, origin + end, 2_000_000, 50_000_000) for station, start, end in spans])
        sleep_until(origin + 3)
        send_stream(cluster, b"lost", lifetime_s=14)
        sleep_until(origin + 10)
        if not is_control:
            send_stream(cluster, b"short", lifetime_s=5)
        send_stream(cluster, b"command")
        sleep_until(origin + 12)
        cluster.partition_node("gs-01", cluster.gateways)
        sleep_until(origin + 25)
        arrivals = {entry["data"].decode(): round(entry["accepted_at"] - origin, 1) for entry in server.connections}
        return "command" not in arrivals, f"pass at 14-24 s; the predecessors expired at 15 and 17 s; arrivals {arrivals}"


run_reproduction(reproduce_bug)
