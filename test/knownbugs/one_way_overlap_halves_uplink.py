"""Two overlapping uplink-only stations transmit the same bytes although both have a backhaul, which halves the uplink.

--control plans only one of them. With --fade=STATION, that station keeps its lock but loses its frames.
"""
import os
import sys
import time

from harness.cluster import Cluster
from harness.network import RecordingServer, count_received_bytes
from harness.passes import end_pass, start_pass
from harness.script import format_time, run_reproduction, sleep_until
from harness.streams import send_stream

UPLOAD_BYTES = 5_000_000


def reproduce_bug(is_control):
    with Cluster() as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        end_pass(cluster)
        origin = time.time() + 5
        contacts = [("gs-01", "sat-001", origin, origin + 30, 2_000_000, 0), ("gs-01", "sat-001", origin + 3000, origin + 3600, 2_000_000, 50_000_000)]
        cluster.apply_plan(contacts if is_control else [*contacts, ("gs-02", "sat-001", origin + 1, origin + 30, 2_000_000, 0)])
        fading_stations = [station for station in ("gs-01", "gs-02") if f"--fade={station}" in sys.argv]
        cluster.set_radio_conditions([{"station": station, "spacecraft": "sat-001", "start": format_time(origin), "end": format_time(origin + 30), "loss": 0.9999} for station in fading_stations])
        send_stream(cluster, os.urandom(UPLOAD_BYTES), expected_bytes=UPLOAD_BYTES, lifetime_s=600)
        sleep_until(origin + 32)
        byte_count = count_received_bytes(server)
        return byte_count < UPLOAD_BYTES, f"the payload has {byte_count} of {UPLOAD_BYTES} admitted bytes"


run_reproduction(reproduce_bug)
