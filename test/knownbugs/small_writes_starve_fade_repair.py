"""Two writes of 20 bytes a second keep an uplink-only pass of 9.6 kbit/s from repairing a fade. --control omits the writes."""
import os
import time

from harness.cluster import Cluster
from harness.network import RecordingServer, count_received_bytes
from harness.passes import end_pass, fade_station, plan_contacts, start_pass
from harness.script import require_result, run_reproduction, sleep_until, wait_until
from harness.streams import send_stream

UPLOAD_BYTES, PASS_END_S = 40_000, 150


def reproduce_bug(is_control):
    with Cluster() as cluster:
        cluster.start_tunnel("a1")
        upload_server, command_server = RecordingServer(cluster, "sat-001", 9000), RecordingServer(cluster, "sat-001", 9001)
        start_pass(cluster)
        sender = cluster.namespaces["a1"].create_socket()
        sender.connect((cluster.payload_addresses["sat-001", "alpha"], 9001))
        sender.sendall(b"x")
        require_result(wait_until(lambda: command_server.connections, 20), "port 9001 got no connection in 20 s")
        end_pass(cluster)
        origin = plan_contacts(cluster, [("gs-02", 3, PASS_END_S, 9600, 0), ("gs-01", 9000, 9500, 2_000_000, 50_000_000)])
        fade_station(cluster, "gs-02", origin + 5, origin + 36, loss=0.999)
        send_stream(cluster, os.urandom(UPLOAD_BYTES))
        sleep_until(origin + 55)  # The first transmission has ended, so the fade affects no write.
        while time.time() < origin + PASS_END_S and not any(entry["end"] for entry in upload_server.connections):
            if not is_control:
                sender.sendall(bytes(20))
            time.sleep(0.5)
        upload_bytes, command_bytes = (count_received_bytes(server) for server in (upload_server, command_server))
        return upload_bytes < UPLOAD_BYTES, (
            f"after {time.time() - origin:.0f} s, the payload has {upload_bytes} of the upload's {UPLOAD_BYTES} bytes, and {command_bytes} of the small writes")


run_reproduction(reproduce_bug)
