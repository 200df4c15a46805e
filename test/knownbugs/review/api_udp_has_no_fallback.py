"""Commands must use TCP if their UDP stream carries nothing after its first packets (B6, K38, K39).

Trigger: a firewall passes the first 2,000 bytes of an unknown UDP flow, and drops the rest. TCP works. The control drops all of that flow.
"""
from netcluster import *


def run(is_control):
    with Cluster(station_count=1, paths={"a1": (0.02, 0, 0)}) as cluster:
        cluster.drop_packets("a1", "udp sport 7443" + ("" if is_control else " ct bytes > 2000"))
        start = time.time()
        code, _, errors = cluster.run_command("a1", "send", "sat-001:7000", data=b"command", timeout_s=90)
        return code != 0, f"send exits {code} after {time.time() - start:.1f} s: {' '.join(errors.split())}"


run_reproduction(run)
