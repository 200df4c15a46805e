"""B5, C25, C30: an orderly spacecraft restart, with a counter, expires the datagrams that wait on board. --control has no restart.

--rollback: the datagrams are delivered, and the spacecraft then starts on an older copy of its disk. They must not be reported expired.
"""
from netcluster import *


def reproduce_bug(is_control):
    is_rollback = "--rollback" in sys.argv
    with Cluster(station_count=1) as cluster:
        cluster.start_tunnel("a1")
        receiver, sender = (cluster.namespaces[name].create_socket(socket.SOCK_DGRAM) for name in ("a1", "sat-001"))
        receiver.bind(("0.0.0.0", 9000))
        icmp, data_directory = cluster.namespaces["sat-001"].create_socket(socket.SOCK_RAW, socket.IPPROTO_ICMP), cluster.directory + "/data/sat-001"
        start_pass(cluster)
        end_pass(cluster)
        for index in range(20):
            sender.sendto(b"telemetry %d" % index, (cluster.get_device_address("a1"), 9000))
        time.sleep(2)
        if is_rollback:
            shutil.copytree(data_directory, data_directory + ".old")
        elif not is_control:
            restart_node(cluster, "sat-001", signal.SIGTERM)
        start_pass(cluster)
        time.sleep(5)
        if is_rollback and not is_control:
            cluster.stop_node("sat-001")
            shutil.rmtree(data_directory)
            os.rename(data_directory + ".old", data_directory)
            cluster.start_node("sat-001")
            time.sleep(8)
        arrived_count, expired_count = len(read_packets(receiver)), sum(packet[20] == 11 for packet in read_packets(icmp))
        return arrived_count != 20 or expired_count > 0, f"{arrived_count} of 20 datagrams arrived, and the payload got {expired_count} ICMP Time Exceeded"


run_reproduction(reproduce_bug)
