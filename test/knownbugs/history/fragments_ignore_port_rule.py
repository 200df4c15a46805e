"""B5, C32: fragmented UDP datagrams that wait for a pass are lost without an event if their port has a priority rule.

200 datagrams of 2,000 bytes are sent in a gap to an expedited port. --control leaves out the rule.
"""
from netcluster import *

DATAGRAM_COUNT = 200


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        if not is_control:
            run_json_command(cluster, "fleet", "customer", "rule", "alpha", 9000, "--priority", "bulk" if "--bulk" in sys.argv else "expedited", account="operator")
        cluster.start_tunnel("a1")
        receiver = cluster.namespaces["sat-001"].create_socket(socket.SOCK_DGRAM)
        receiver.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
        receiver.bind(("0.0.0.0", 9000))
        origin = plan_passes(cluster, [(0, 4), (16, 400)])
        sleep_until(origin + 6)
        sender = cluster.namespaces["a1"].create_socket(socket.SOCK_DGRAM)
        for index in range(DATAGRAM_COUNT):
            sender.sendto(b"%04d" % index * 500, (cluster.payload_addresses["sat-001", "alpha"], 9000))
            time.sleep(0.02)
        sleep_until(origin + 14)
        count_queued = lambda: sum(row["datagram_count"] for queue in cluster.call_api("a1", "GET", "queues")[1]["queues"] for row in queue["customers"])
        queued_count, received_count = count_queued(), 0
        sleep_until(origin + 24)
        receiver.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while receiver.recv(4000):
                received_count += 1
        event_count = sum(event["count"] for event in cluster.list_events("a1"))
        return received_count + event_count < DATAGRAM_COUNT, (f"{received_count} of {DATAGRAM_COUNT} datagrams arrived, {event_count} events; "
                                                               f"{queued_count} packets were queued before the pass, {count_queued()} after it")


run_reproduction(reproduce_bug)
