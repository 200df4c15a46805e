#!/usr/bin/env python3
"""slips-2: after an uplink-only pass with 90 % loss, commands behind expired streams miss a pass without a backhaul."""
import random
import time

from harness.cluster import Cluster
from harness.network import RecordingServer
from harness.passes import start_pass
from harness.script import format_time, repeat_until_broken, require_result, run_reproduction, sleep_until, wait_until
from harness.streams import send_stream


def reproduce_bug(_):
    rng = random.Random("1")
    loss = rng.choice([1, 0.9, 0.6])  # 0.9 with this seed.
    with Cluster() as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        origin = time.time()
        cluster.set_radio_conditions([{"station": "gs-02", "spacecraft": "sat-001", "start": format_time(origin + 4), "end": format_time(origin + 9),
                                       "delay_ms": 5, "loss": loss, "burst_frames": 0}])
        spans = [("gs-02", 5, 8, 0), ("gs-01", 12, 24, 50_000_000), ("gs-02", 28, 3600, 50_000_000)]
        cluster.apply_plan([(station, "sat-001", origin + start, origin + end, 2_000_000, downlink_bps) for station, start, end, downlink_bps in spans])
        for index in range(60):
            sleep_until(origin + 3 + index * 0.11)
            lifetime_s = rng.choice([600, rng.randint(9, 22), rng.randint(9, 14), rng.randint(9, 14)]) + 1
            send_stream(cluster, (b"%d" % index).ljust(rng.choice([5, 3000])), lifetime_s=lifetime_s)
            if lifetime_s < 14:
                rng.random()  # Part of the random sequence that shows the bug.
        sleep_until(origin + 11)
        cluster.partition_node("gs-01", cluster.gateways)
        entries = require_result(wait_until(lambda: [entry for entry in server.connections if entry["data"].strip() == b"10"], 30), "command 10 was not delivered")
        arrival_s = entries[0]["accepted_at"] - origin
        return arrival_s > 26, f"command 10 arrived at {arrival_s:.1f} s; its predecessors expired by 19 s, and LOS was at 24 s"


run_reproduction(repeat_until_broken(reproduce_bug, 3))
