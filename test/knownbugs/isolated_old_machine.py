"""A gateway whose data directory and generation file are from before its cluster grew must not acknowledge writes alone.

Trigger: its two peers are paused while it starts. With --control they keep running.
"""
import contextlib
import os
import shutil
import signal
import time

from harness.cluster import PASSVPN, Cluster, require_command
from harness.script import SetupError, require_result, run_reproduction, wait_until
from harness.streams import list_streams, send_stream


def list_machine_directories(cluster):
    return [f"{cluster.directory}/{parent}/gateway-1" for parent in ("data", "etc")]


def add_gateway(cluster, name):
    cluster.add_machine(name)
    require_command(cluster, "cluster", "add-gateway", name, cluster.addresses[name])
    cluster.gateways.append(name)
    cluster.install_node(name)
    cluster.commands[name] = [PASSVPN, "gateway", "--config", f"{cluster.directory}/etc/{name}/config.json"]
    cluster.start_node(name)


def is_replicated(cluster):
    status, body = cluster.call_api("operator", "GET", "status")
    return status == 200 and not any("degraded" in problem["code"] for problem in body.get("problems") or []) and all(len(group["replicas"]) == 3 for group in body["groups"])


def reproduce_bug(is_control):
    with Cluster(gateway_count=1, station_count=1) as cluster:
        cluster.stop_node("gs-01")
        cluster.stop_node("gateway-1", signal.SIGTERM)
        for directory in list_machine_directories(cluster):
            shutil.copytree(directory, directory + ".old")
        cluster.start_node("gateway-1")
        require_result(wait_until(lambda: cluster.call_api("a1", "GET", "queues")[0] == 200, 30), "gateway-1 did not restart")
        add_gateway(cluster, "gateway-2")
        add_gateway(cluster, "gateway-3")
        require_result(wait_until(lambda: is_replicated(cluster), 90), "a group has fewer than 3 replicas after 90 s")
        acknowledged = {f"before-{index}": send_stream(cluster, b"command", gateway="gateway-2", label=f"before-{index}") for index in range(20)}
        cluster.stop_node("gateway-1")
        for directory in list_machine_directories(cluster):
            shutil.rmtree(directory)
            os.rename(directory + ".old", directory)
        time.sleep(15)
        for name in cluster.gateways[1:]:
            cluster.signal_node(name, signal.SIGCONT if is_control else signal.SIGSTOP)
        cluster.start_node("gateway-1")
        for index in range(500):
            with contextlib.suppress(OSError, SetupError):
                acknowledged[f"after-{index}"] = send_stream(cluster, b"command", label=f"after-{index}")
            time.sleep(0.01)
        for name in cluster.gateways[1:]:
            cluster.signal_node(name, signal.SIGCONT)
        time.sleep(15)
        saved_labels = {stream["label"] for stream in list_streams(cluster, gateway="gateway-2") if stream["saved_bytes"] > 0}
        lost_labels = [label for label in acknowledged if label not in saved_labels]
        return lost_labels, (f"{len(lost_labels)} of {len(acknowledged)} acknowledged streams no longer exist, {sum(label.startswith('before') for label in lost_labels)} of them "
                             f"saved before the fault; {len(acknowledged) - len(set(acknowledged.values()))} stream IDs were issued twice")


run_reproduction(reproduce_bug)
