"""Bursts pass the limits of 16,384 waiting datagrams and 2,048 payload-opened streams. --control approaches each limit one at a time."""
import errno
import socket
import time

from harness import IS_CONTROL, ApiClient, require_value, run_script, wait_until

DATAGRAM_LIMIT, PAYLOAD_STREAM_LIMIT, TCP_ESTABLISHED = 16384, 2048, 1


def test_limits(cluster):
    cluster.start_cluster([("gs-01", "sat-001", 3000, 3420, 2_000_000, 50_000_000)])
    payload, = cluster.attach_kernel_payloads("sat-001", [cluster.get_payload_address("demo", "sat-001")])
    device, demo = cluster.connect_tunnel(cluster.engineer_profile), ApiClient(cluster.engineer_profile)
    udp = device.create_socket(socket.SOCK_DGRAM)

    def count_datagrams():
        return sum(usage["datagram_count"] for queue in demo.get_json("/v1/queues")["queues"] for usage in queue["customers"])

    def fill_queue():
        for _ in range(missing_count := min(DATAGRAM_LIMIT - 100 - count_datagrams(), 500)):
            udp.sendto(b"x", (payload.address, 9))
        return missing_count <= 0

    require_value(wait_until(fill_queue, 60), "the datagrams were not queued")
    for _ in range(200 if IS_CONTROL else 2000):
        udp.sendto(b"x", (payload.address, 9))
        if IS_CONTROL:
            time.sleep(0.05)
    with payload.enter_namespace():
        connections = [socket.socket() for _ in range(PAYLOAD_STREAM_LIMIT + 1000)]
    for index, connection in enumerate(connections):
        connection.settimeout(10 if IS_CONTROL or index < PAYLOAD_STREAM_LIMIT - 50 else 0)
        require_value(connection.connect_ex((device.address, 6000)) in (0, errno.EINPROGRESS, errno.ECONNREFUSED), "connect failed")
    time.sleep(3)
    stream_count = sum(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_ESTABLISHED for connection in connections)
    return count_datagrams() > DATAGRAM_LIMIT or stream_count > PAYLOAD_STREAM_LIMIT, (
        f"{count_datagrams()} datagrams wait (limit {DATAGRAM_LIMIT}); the payload has {stream_count} streams (limit {PAYLOAD_STREAM_LIMIT})")


run_script(test_limits)
