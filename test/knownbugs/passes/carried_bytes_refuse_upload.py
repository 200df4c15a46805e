#!/usr/bin/env python3
"""An upload that fits the next pass is refused, because admission counts the bytes that an uplink-only pass has carried. In the control those are bulk."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster() as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        end_pass(cluster)
        send_stream(cluster, os.urandom(1_600_000), priority="bulk" if is_control else "normal")
        origin = time.time()
        spans = [("gs-01", 2, 12, 0), ("gs-02", 60, 65, 50_000_000), ("gs-01", 3000, 3600, 50_000_000)]
        cluster.apply_plan([(station, "sat-001", origin + start, origin + end, 2_000_000, downlink_bps) for station, start, end, downlink_bps in spans])
        sleep_until(origin + 17)
        require_result([len(entry["data"]) for entry in server.connections] == [1_600_000], "the uplink-only pass did not deliver 1,600,000 bytes")
        code, _, errors = cluster.run_command("a1", "send", "sat-001:9000", "--lifetime", "10m", data=os.urandom(600_000))
        require_result(code in (0, 3), errors)
        return code == 3, f"send exited with {code}: {errors.strip()}"


run_reproduction(reproduce_bug)
