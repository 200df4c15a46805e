"""C15, C31: a payload's refused and expired datagrams get ICMP errors, but never an event.

--control sends the same datagrams from the device instead.
"""
import collections

from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1, queue_limit_bytes=100_000, spacecraft_settings={"downlink_limit_bytes": 100_000},
                 payload_port_rules=[{"port": 9000, "priority": "normal", "lifetime_ns": 5 * 10**9}]) as cluster:
        run_json_command(cluster, "fleet", "customer", "rule", "alpha", 9000, "--lifetime", "5s", account="operator")
        cluster.start_tunnel("a1")
        source, destination = ("a1", cluster.payload_addresses["sat-001", "alpha"]) if is_control else ("sat-001", cluster.get_device_address("a1"))
        errors, sender = cluster.namespaces[source].create_socket(socket.SOCK_RAW, socket.IPPROTO_ICMP), cluster.namespaces[source].create_socket(socket.SOCK_DGRAM)
        errors.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
        origin = plan_passes(cluster, [(0, 400)])
        cluster.set_radio_conditions([{"station": "gs-01", "spacecraft": "sat-001", "start": format_time(origin + 4), "end": format_time(origin + 18), "loss": 1}])
        sleep_until(origin + 7)
        for _ in range(150):
            sender.sendto(bytes(1000), (destination, 9000))
            time.sleep(0.01)
        sleep_until(origin + 24)
        errors.setblocking(False)
        error_counts = collections.Counter()
        with contextlib.suppress(BlockingIOError):
            for _ in range(1000):
                error_counts["%d/%d" % tuple(errors.recv(200)[20:22])] += 1
        event_count = sum(event["count"] for event in cluster.call_api("operator", "GET", "events?all=true")[1]["events"])
        return event_count < error_counts.total(), f"ICMP errors {dict(error_counts)}; the events count {event_count} datagrams after the next contact"


run_reproduction(reproduce_bug)
