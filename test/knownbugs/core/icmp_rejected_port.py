"""C11: a port that a firewall closes with ICMP port unreachable gives a live client no RST, and an unattended stream no `delayed` event.

--control rejects with a RST instead.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        rule = "tcp dport 9 reject" + " with tcp reset" * is_control
        cluster.namespaces["sat-001"].run_shell(f"nft 'add table ip port; add chain ip port c {{ type filter hook input priority 0; }}; add rule ip port c {rule}'")
        sleep_until(plan_passes(cluster, [(0, 400)]) + 3)
        run_json_command(cluster, "send", "sat-001:9", data=b"unattended\n")
        code, _, _ = cluster.run_command("a1", "send", "sat-001:9", "--wait", data=b"live\n", timeout_s=30)
        kinds = sorted(event["kind"] for event in cluster.list_events("a1"))
        return kinds != ["delayed", "failed"], f"send --wait gave exit code {code} (-9: still waiting after 30 s); events {kinds}"


run_reproduction(reproduce_bug)
