"""A kernel sends UDP datagrams of 8,000 bytes at 6 Mbit/s to a 2 Mbit/s uplink, until its queue of 1 MiB is full, and for 12 s more.

Expected: each datagram is delivered, or refused with ICMP 3/10. The radio has no loss, and no fault is injected.
--control: the same rate in datagrams of 1,000 bytes, which are not fragmented.
"""
from harness import *


def main():
    datagram_bytes = 1000 if IS_CONTROL else 8000
    datagram_count = 12_000_000 // datagram_bytes
    with Cluster([("gs-01", "sat-001", 0, 600, 2_000_000, 50_000_000)], {"queue_limit_bytes": 1 << 20}) as cluster:
        device = cluster.start_tun_device()
        receiver, icmp_socket = socket.socket(type=socket.SOCK_DGRAM), device.create_socket(socket.SOCK_RAW, socket.IPPROTO_ICMP)
        received, icmp_packets = [], []
        receiver.bind((PAYLOAD_ADDRESS, 5000))
        for source, packets in ((receiver, received), (icmp_socket, icmp_packets)):
            source.setsockopt(socket.SOL_SOCKET, 33, 1 << 25)  # SO_RCVBUFFORCE
            start_thread(lambda source, packets: [packets.append(source.recv(1 << 16)) for _ in range(10 * datagram_count)], source, packets)
        sender = device.create_socket(socket.SOCK_DGRAM)
        for index in range(datagram_count):
            cluster.sleep_until(2 + index * datagram_bytes / 750_000)
            sender.sendto(os.urandom(datagram_bytes), (PAYLOAD_ADDRESS, 5000))
        time.sleep(10)
        refusal_count = sum(packet[20:22] == b"\x03\x0a" for packet in icmp_packets)
        print("refused events by port:", {port: sum(event["count"] for event in cluster.list_events() if event["kind"] == "refused" and event.get("port", 0) == port) for port in (0, 5000)})
        print(run_command("nstat -asz IpReasmReqds IpReasmOKs IpReasmFails"))
        silent_count = datagram_count - len(received) - refusal_count
        return silent_count > 0, f"of {datagram_count} datagrams, {len(received)} were delivered, {refusal_count} got ICMP 3/10, and {silent_count} got neither"


run_main(main)
