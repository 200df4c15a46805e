"""A drained two-way station carries an upload although an active uplink-only station of the same rate has the spacecraft.

--control gives the active station a downlink.
"""
import os
import time

from harness.cluster import Cluster
from harness.network import RecordingServer, count_received_bytes
from harness.passes import end_pass, start_pass
from harness.script import require_result, run_reproduction, sleep_until, wait_until
from harness.streams import send_stream

UPLOAD_BYTES = 2_000_000


def count_sent_bytes(cluster, station):
    with open(f"/proc/{cluster.processes[station].pid}/net/dev") as file:
        return next(int(line.split()[9]) for line in file if "eth0" in line)


def reproduce_bug(is_control):
    with Cluster() as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        end_pass(cluster)
        require_result(cluster.run_command("operator", "cluster", "drain", "gs-01")[0] == 0, "the drain failed")
        origin = time.time() + 2
        cluster.apply_plan([("gs-01", "sat-001", origin, origin + 600, 2_000_000, 50_000_000), ("gs-02", "sat-001", origin, origin + 600, 2_000_000, 50_000_000 * is_control)])
        sleep_until(origin + 6)
        send_stream(cluster, os.urandom(UPLOAD_BYTES))
        require_result(wait_until(lambda: count_received_bytes(server) == UPLOAD_BYTES, 90), "the upload did not arrive in 90 s")
        sent_bytes = {station: count_sent_bytes(cluster, station) for station in cluster.stations}
        return sent_bytes["gs-01"] > UPLOAD_BYTES / 2, f"the upload took {time.time() - origin - 6:.0f} s, and the stations sent {sent_bytes} bytes"


run_reproduction(reproduce_bug)
