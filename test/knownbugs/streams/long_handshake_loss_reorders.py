"""A later connection overtakes one whose segments after the SYN are lost for 5 s of a pass. --control loses them for 0.15 s."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        cluster.start_tunnel("a1")
        server, connections = RecordingServer(cluster, "sat-001", 9000), []
        start_pass(cluster)
        end_loss = drop_output(cluster, "a1", "tcp sport 5000 tcp flags & syn == 0")
        for index in range(2):
            connections.append(cluster.namespaces["a1"].create_socket())
            connections[-1].bind(("0.0.0.0", 5000 + index))
            connections[-1].connect((cluster.payload_addresses["sat-001", "alpha"], 9000))
            connections[-1].sendall(b"%d" % index)
        time.sleep(0.15 if is_control else 5)
        end_loss()
        require_result(wait_until(lambda: sum(bool(entry["data"]) for entry in server.connections) == 2, 30), "the commands did not arrive")
        order = [entry["data"] for entry in server.connections]
        return order != [b"0", b"1"], f"the payload accepted {order}"


run_reproduction(reproduce_bug)
