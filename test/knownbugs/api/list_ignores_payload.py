"""`stream list PAYLOAD` lists the streams of the customer's other payloads on that spacecraft (K5).

--control puts the second payload on another spacecraft.
"""
from harness import *


def check_list():
    with Cluster([("gs-01", "sat-001", 3000, 3500, 2_000_000, 50_000_000), ("gs-02", "sat-002", 3000, 3500, 2_000_000, 50_000_000)]) as cluster:
        cluster.operator.require_api("POST", "fleet/payloads", {"name": "demo.camera", "spacecraft": "sat-002" if IS_CONTROL else "sat-001", "customer": "demo"})
        cluster.engineer.run_json("send", "demo.sat-001:7", stdin=b"command")
        payloads = [stream["payload"] for stream in cluster.engineer.run_json("stream", "list", "demo.camera")["streams"]]
        return bool(payloads), f"stream list demo.camera lists streams to {payloads}"


run_check(check_list)
