"""After `payload add` on a spacecraft whose queue is full, the new customer is refused below its guaranteed share. --control adds it before the queue fills."""
from netcluster import *

LIMIT_BYTES = 32 << 20


def reproduce_bug(is_control):
    with Cluster(station_count=1, engineers={"a1": "alpha", "b1": "beta"}, queue_limit_bytes=LIMIT_BYTES) as cluster:
        require_command(cluster, "operator", "fleet", "payload", "remove", "beta.sat-001")
        steps = [lambda: cluster.run_command("a1", "send", "sat-001:7000", data=bytes(29 << 20)), lambda: cluster.run_command("operator", "fleet", "payload", "add", "camera", "sat-001", "beta")]
        for run_step in steps[::-1] if is_control else steps:
            time.sleep(1)
            run_step()
        time.sleep(1)
        status, body = cluster.call_api("b1", "POST", "streams", {"target": "camera", "port": 7000, "expected_bytes": 7 << 20})
        return status == 507, f"the new customer's open of 7 MiB, within its share of 7.75 MiB, returned {status} {body.get('reason', '')}"


run_reproduction(reproduce_bug)
