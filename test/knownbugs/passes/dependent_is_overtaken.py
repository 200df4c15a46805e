#!/usr/bin/env python3
"""A command without --after overtakes an earlier one that waits for its dependency."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster() as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        RecordingServer(cluster, "sat-001", 9001)
        start_pass(cluster)
        end_pass(cluster)
        after = ["--after", run_json_command(cluster, "send", "sat-001:9001", data=b"firmware")["stream_id"]]
        run_json_command(cluster, "send", "sat-001:9000", *([] if is_control else after), data=b"activate")
        run_json_command(cluster, "send", "sat-001:9000", data=b"reboot")
        plan_passes(cluster, [(0, 3000)])
        require_result(wait_until(lambda: [entry["end"] for entry in server.connections] == ["fin"] * 2, 20), "the commands were not delivered in 20 s")
        order = [entry["data"].decode() for entry in server.connections]
        return order != ["activate", "reboot"], f"saved activate, reboot; the payload accepted {order}"


run_reproduction(reproduce_bug)
