"""B5, C23, O33: after a payload's TUN device is deleted and made again, the spacecraft neither opens it nor exits, and delivers nothing more.

The spacecraft is restarted if it exits, as its service unit does. --control only sets the device down and up.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        server, name = RecordingServer(cluster, "sat-001", 7000), cluster.tun_names["sat-001", "alpha"]
        plan_passes(cluster, [(0, 600)])
        require_command(cluster, "a1", "send", "sat-001:7000", "--wait", data=b"before")
        cluster.namespaces["sat-001"].run_shell(
            (f"ip link set {name} down; " if is_control else f"ip link delete {name}; ip tuntap add {name} mode tun; ip address add {cluster.payload_addresses['sat-001', 'alpha']} dev {name}; ")
            + f"ip link set {name} up; ip route add 10.144.0.0/15 dev {name}")
        if wait_until(lambda: cluster.processes["sat-001"].poll() is not None, 5):
            cluster.start_node("sat-001")
        stream_id = run_json_command(cluster, "send", "sat-001:7000", data=b"after")["stream_id"]
        is_delivered = wait_until(lambda: any(entry["data"] == b"after" for entry in server.connections), 75)
        problems = [problem["code"] for problem in require_api(cluster, "operator", "GET", "status").get("problems") or []]
        events = [(event["kind"], event.get("reason")) for event in cluster.list_events("a1") if event["stream_id"] == stream_id]
        return not is_delivered, f"after up to 75 s in a pass, the command is {get_stream(cluster, stream_id)['state']}, with events {events}; problems {problems}"


run_reproduction(reproduce_bug)
