"""A token without a device, which "cannot send", writes bytes and the FIN to its account's open stream (docs/operators.md#access).

--control makes the token open a stream of its own.
"""
from harness import *


def check_token():
    server = RecordingServer()
    with Cluster([("gs-01", "sat-001", 0, 600, 2_000_000, 50_000_000)], {"sat-001:9000": server.port}) as cluster:
        engineer, fields = cluster.engineer, {"target": "sat-001", "port": 9000}
        monitor = Account(engineer.profile_path, cluster.operator.run_json("fleet", "token", "add", "monitor", "demo-engineer")["secret"])
        stream_id = engineer.require_api("POST", "streams", fields)["stream_id"]
        status, _ = monitor.call_api("POST", "streams", fields) if IS_CONTROL else monitor.call_api("PUT", f"streams/{stream_id}/data", b"reboot\n")
        time.sleep(5)
        received = [bytes(record["data"]) for record in server.connections if record["data"]]
        return bool(received), f"the token without a device got status {status}, and the payload received {received}"


run_check(check_token)
