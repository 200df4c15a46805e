"""C13, K3: two idempotency keys that differ only in bytes that are not UTF-8 count as one, so the second command is not sent.

--control encodes the keys in UTF-8 instead of Latin-1.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 7)
        sleep_until(plan_passes(cluster, [(0, 400)]) + 2)
        keys = [os.fsdecode(key.encode("utf-8" if is_control else "latin-1")) for key in ("capture-\u00e4", "capture-\u00f6")]
        codes = [cluster.run_command("a1", "send", "sat-001:7", "--idempotency-key", key, data=b"capture\n")[0] for key in keys]
        wait_until(lambda: len(server.connections) == 2, 8)
        return len(server.connections) < codes.count(0), f"send exited with {codes}; the payload got {len(server.connections)} commands"


run_reproduction(reproduce_bug)
