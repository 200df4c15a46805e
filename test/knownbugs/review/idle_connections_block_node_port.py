"""Idle connections without a certificate must not keep a node from connecting (C41, B8).

Trigger: one host keeps 3,000 silent TCP connections open to the node port of a single-gateway cluster, and the station restarts.
The control keeps 500.
"""
import resource
import selectors

from netcluster import *


def run(is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(gateway_count=1, station_count=1) as cluster:
        server, selector = RecordingServer(cluster, "sat-001", 7000, b"ok"), selectors.DefaultSelector()
        cluster.stop_node("gs-01")
        plan_passes(cluster, [(0, 500)])
        if cluster.run_command("a1", "send", "sat-001:7000", data=b"command")[0]:
            raise SetupError("the command was not saved")

        def replace_closed_connections():
            for key, _ in selector.select(0):
                selector.unregister(key.fileobj)
                key.fileobj.close()
            for _ in range((500 if is_control else 3000) - len(selector.get_map())):
                connection = cluster.core.create_socket()
                connection.setblocking(False)
                connection.connect_ex((cluster.addresses["gateway-1"], 7400))
                selector.register(connection, selectors.EVENT_READ)

        replace_closed_connections()
        cluster.start_node("gs-01")
        is_delivered = wait_until(lambda: replace_closed_connections() or server.connections, 60)
        return not is_delivered, f"the command was {'delivered' if is_delivered else 'not delivered in 60 s'}; the station's last log line: {cluster.read_log('gs-01').splitlines()[-1][30:]}"


run_reproduction(run)
