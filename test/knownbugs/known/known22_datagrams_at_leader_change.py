"""B5: queued datagrams are lost without an event when their shard's leader is restarted in order (--kill: killed) during a loss-free pass.

The leader is restarted every 6 s while the backlog drains. --control restarts nothing.
"""
from netcluster import *

DATAGRAM_COUNT = 14000


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        cluster.start_tunnel("a1")
        receiver, sender = listen_udp(cluster, "sat-001", 9000), cluster.namespaces["a1"].create_socket(socket.SOCK_DGRAM)
        start_pass(cluster)
        end_pass(cluster)
        for index in range(DATAGRAM_COUNT):
            sender.sendto(b"%1300d" % index, (cluster.payload_addresses["sat-001", "alpha"], 9000))
            time.sleep(0.001)
        count_queued = lambda: sum(row["datagram_count"] for queue in cluster.call_api("operator", "GET", "queues")[1]["queues"] for row in queue["customers"] or [])
        require_result(wait_until(lambda: count_queued() == DATAGRAM_COUNT, 10), "not all datagrams were queued")
        origin = plan_passes(cluster, [(1, 3000)])
        for index in range(0 if is_control else 11):
            sleep_until(origin + 5 + 6 * index)
            restart_node(cluster, wait_until(lambda: cluster.get_leader("sat-001"), 10), signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        time.sleep(3)
        require_result(wait_until(lambda: count_queued() == 0, 120, 1), "the backlog did not drain")
        time.sleep(5)
        packets = read_packets(receiver)
        event_count = sum(event["count"] for event in cluster.list_events("a1") if event.get("is_datagram"))
        lost_count, repeat_count = DATAGRAM_COUNT - len(set(packets)) - event_count, len(packets) - len(set(packets))
        return lost_count > 0 or repeat_count, f"of {DATAGRAM_COUNT} queued datagrams, {len(packets)} arrived, {repeat_count} twice, {event_count} have an event, and {lost_count} are lost"


run_reproduction(reproduce_bug)
