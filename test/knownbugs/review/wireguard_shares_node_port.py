"""A WireGuard address with the node port's number must keep its UDP port, or be refused (B6, O1).

Trigger: the fleet file gives node_address and wireguard_address the same port number. The previous release's nodes used only TCP, so
this was a valid choice. The control uses the default ports. The script starts `connect` 20 times, each with a new source port.
"""
from netcluster import *


def run(is_control):
    gateway = {"name": "gateway-1", "host": "192.0.2.11"} | ({} if is_control else {"wireguard_address": "192.0.2.11:7400"})
    cluster = Cluster(gateway_count=1, station_count=1, fleet_settings={"gateways": [gateway]})
    cluster.environment["GOMAXPROCS"] = "8"
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(cluster)
        except SetupError as error:
            if "7400" not in str(error):
                raise
            return False, "cluster init refuses the fleet file"
        RecordingServer(cluster, "sat-001", 7000)
        failure_count = 0
        for _ in range(20):
            cluster.start_tunnel("a1")
            with cluster.namespaces["a1"].create_socket() as connection:
                connection.settimeout(20)
                failure_count += connection.connect_ex(("10.128.1.2", 7000)) != 0
            cluster.stop_node("a1", signal.SIGTERM)
        problems = [problem["code"] for problem in cluster.call_api("operator", "GET", "status")[1]["problems"]]
        return failure_count > 0, f"{failure_count} of 20 tunnels carried nothing in 20 s; status problems: {problems}"


run_reproduction(run)
