"""A station has a preload of 4 MB for a spacecraft that was never heard, and loses its backhaul when the first byte reaches the payload.

The pass can carry 7 MB. With --control, the spacecraft has had a handshake in an earlier pass.
"""
from mixedcluster import *

UPLOAD_BYTES = 4_000_000


def reproduce_bug(is_control):
    with create_cluster() as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        if is_control:
            cluster.open_pass()
        cluster.close_pass()
        send_stream(cluster, bytes(UPLOAD_BYTES))
        origin = cluster.plan_contacts([("gs-01", 8, 38, 2_000_000, 50_000_000), ("gs-01", 9000, 9600, 2_000_000, 50_000_000)])
        require_result(wait_until(lambda: any(entry["data"] for entry in server.connections), 15, 0.01), "no byte arrived within 7 s of AOS")
        cluster.partition_node("gs-01", cluster.gateways)
        wait_until(lambda: any(entry["end"] for entry in server.connections), origin + 39 - time.time())
        received_bytes = sum(len(entry["data"]) for entry in server.connections)
        return received_bytes < UPLOAD_BYTES, f"the payload has {received_bytes} of {UPLOAD_BYTES} bytes"


run_reproduction(reproduce_bug)
