"""A valid token gets "revoked" when it resumes a keyed upload that the engineer's retired device began (K3, C13).

--control does not retire the first device.
"""
from harness import *


def check_resumption():
    with Cluster([("gs-01", "sat-001", 3000, 3500, 2_000_000, 50_000_000)]) as cluster:
        first = cluster.add_account("alice")
        stream_id = first.require_api("POST", "streams", {"target": "sat-001", "port": 7, "idempotency_key": "upload-1"})["stream_id"]
        first.require_api("PUT", f"streams/{stream_id}/data?final=false", b"abc")
        cluster.operator.run_json("fleet", "device", "add", "second-laptop", "alice", cluster.get_path("second.json"))
        if not IS_CONTROL:
            cluster.operator.run_json("fleet", "device", "retire", first.device_id)
        time.sleep(1)
        result = Account(cluster.get_path("second.json")).run_command("send", "sat-001:7", "--idempotency-key", "upload-1", stdin=b"abcdef")
        return b"token or device was revoked" in result.stderr, f"the repeat on the second device exited {result.returncode}: {result.stderr.decode().splitlines()[1:]}"


run_check(check_resumption)
