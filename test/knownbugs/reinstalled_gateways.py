"""All gateways lose their disks, and are reinstalled from deployment/nodes while the station is down (not with --control).

They must refuse a revoked device, and what they acknowledge must be delivered after the restore.
"""
import shutil
import time

from harness.cluster import Cluster, require_command
from harness.network import RecordingServer
from harness.passes import plan_passes
from harness.script import require_result, run_reproduction, wait_until


def erase_gateways(cluster):
    for name in cluster.gateways:
        cluster.stop_node(name)
        shutil.rmtree(f"{cluster.directory}/data/{name}")


def reproduce_bug(is_control):
    with Cluster(station_count=1, engineers={"a1": "alpha", "a2": "alpha"}) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        plan_passes(cluster, [(0, 3000)])
        require_command(cluster, "cluster", "backup", "backup.json")
        device_id = next(device["id"] for device in cluster.call_api("operator", "GET", "fleet")[1]["devices"] if device["engineer"] == "a2")
        require_command(cluster, "fleet", "device", "revoke", device_id)
        time.sleep(3)
        if not is_control:
            cluster.stop_node("gs-01")
        erase_gateways(cluster)
        for name in cluster.gateways:
            shutil.rmtree(f"{cluster.directory}/etc/{name}")
            cluster.install_node(name)
            cluster.start_node(name)
        time.sleep(10)
        valid_code, revoked_code = (cluster.run_command(name, "send", "sat-001:9000", data=name.encode(), timeout_s=10)[0] for name in ("a1", "a2"))
        if not is_control:
            cluster.start_node("gs-01")
        require_result(wait_until(lambda: "cluster restore" in str(cluster.run_command("operator", "status")), 30), "status does not name cluster restore")
        erase_gateways(cluster)
        require_command(cluster, "cluster", "restore", "backup.json")
        for name in cluster.gateways:
            cluster.install_node(name)
            cluster.start_node(name)
        require_result(wait_until(lambda: cluster.call_api("operator", "GET", "queues")[0] == 200, 40), "the restore did not finish")
        is_delivered = wait_until(lambda: any(entry["data"] == b"a1" for entry in server.connections), 15)
        return revoked_code == 0 or valid_code == 0 and not is_delivered, (
            f"on the reinstalled gateways, send exited {valid_code} for a valid device and {revoked_code} for a revoked one; the valid command was delivered: {is_delivered}")


run_reproduction(reproduce_bug)
