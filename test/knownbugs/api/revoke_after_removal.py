"""A device that `engineer remove --retire` retired cannot be revoked, so its streams stay queued (O16).

--control retires the device with `device retire`.
"""
from harness import *


def check_revocation():
    with Cluster([("gs-01", "sat-001", 3000, 3500, 2_000_000, 50_000_000)]) as cluster:
        operator, bob = cluster.operator, cluster.add_account("bob")
        stream_id = bob.run_json("send", "sat-001:7", stdin=b"command")["stream_id"]
        operator.run_json("fleet", *(["device", "retire", bob.device_id] if IS_CONTROL else ["engineer", "remove", "bob", "--retire"]))
        time.sleep(1)
        result = operator.run_command("fleet", "device", "revoke", bob.device_id)
        state = operator.get_stream(stream_id)["state"]
        return state != "cancelled", f"device revoke exited {result.returncode}, and the stream is {state}. {result.stderr.decode().strip()}"


run_check(check_revocation)
