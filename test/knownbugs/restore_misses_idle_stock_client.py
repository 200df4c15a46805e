"""After a restore, a payload's datagrams must reach an idle stock WireGuard client within 30 s.

Needs $WIREGUARD_GO. --control restarts the gateways with their disks.
"""
import os
import shutil
import time

from harness.cluster import Cluster
from harness.passes import start_pass
from harness.script import require_result, run_reproduction, wait_until
from harness.streams import listen_udp, read_packets


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        cluster.start_tunnel("a1", os.environ["WIREGUARD_GO"])
        receiver, sender = listen_udp(cluster, "a1", 9000), listen_udp(cluster, "sat-001", 9001)
        start_pass(cluster)

        def probe_tunnel():
            sender.sendto(b"telemetry", (cluster.get_device_address("a1"), 9000))
            time.sleep(0.4)
            return read_packets(receiver)

        require_result(wait_until(probe_tunnel, 10), "no datagram arrived before the restore")
        require_result(cluster.run_command("operator", "cluster", "backup", "backup.json")[0] == 0, "cluster backup failed")
        time.sleep(5)
        for name in cluster.gateways:
            cluster.stop_node(name)
        if not is_control:
            for name in cluster.gateways:
                shutil.rmtree(f"{cluster.directory}/data/{name}")
            require_result(cluster.run_command("operator", "cluster", "restore", "backup.json")[0] == 0, "cluster restore failed")
        for name in cluster.gateways:
            cluster.install_node(name)
            cluster.start_node(name)
        require_result(wait_until(lambda: cluster.call_api("operator", "GET", "queues")[0] == 200, 40), "access did not resume")
        read_packets(receiver)
        has_arrived = bool(wait_until(probe_tunnel, 30))
        return not has_arrived, f"a datagram arrived within 30 s: {has_arrived}"


run_reproduction(reproduce_bug)
