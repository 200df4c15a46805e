"""In each of up to 5 gaps, a payload sends 15,000 UDP datagrams of 16 bytes to a device that is online. Perfect passes of 50 Mbit/s follow.

That count is below the limit of 16,384, and equals two datagrams a second through a gap of two hours.
Expected: each is delivered, or reported to its sender. No fault is injected. --control: the same datagrams are sent in a pass.
"""
import ssl

from harness import *

DATAGRAM_COUNT, ROUND_COUNT, ROUND_S = 15_000, 5, 20


def count_undeliverable_notices(cluster):
    profile, total = json.load(open(cluster.description["operator_profile"])), 0
    context = ssl.create_default_context(cadata=profile["ca_certificate"])
    context.check_hostname = False
    for gateway in profile["gateways"]:
        connection = http.client.HTTPSConnection(gateway["api_url"].removeprefix("https://"), context=context)
        connection.request("GET", "/metrics", headers={"Authorization": "Bearer " + profile["token"]})
        total += sum(int(line.split()[1]) for line in connection.getresponse().read().decode().splitlines() if line.startswith("passvpn_shard_undeliverable_notices_total"))
    return total


def main():
    contacts = [("gs-01", "sat-001", max(ROUND_S * index - 5, 0), ROUND_S * index + 2, 2_000_000, 50_000_000) for index in range(ROUND_COUNT + 1)]
    with Cluster([("gs-01", "sat-001", 0, 600, 2_000_000, 50_000_000)] if IS_CONTROL else contacts) as cluster:
        device = cluster.start_tun_device()
        sender, receiver = socket.socket(type=socket.SOCK_DGRAM), device.create_socket(socket.SOCK_DGRAM)
        received, icmp_errors = [], []
        receiver.bind((device.address, 5000))
        for source, packets in ((receiver, received), (socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP), icmp_errors)):
            source.setsockopt(socket.SOL_SOCKET, 33, 1 << 27)  # SO_RCVBUFFORCE
            start_thread(lambda source, packets: [packets.append(source.recv(200)) for _ in range(10**6)], source, packets)
        receiver.sendto(b"\0", ("10.128.0.1", 53))
        for round_index in range(ROUND_COUNT):
            for index in range(DATAGRAM_COUNT):
                if index % 10 == 0:
                    cluster.sleep_until(ROUND_S * round_index + 4 + 10 * index / DATAGRAM_COUNT)
                sender.sendto(struct.pack(">QQ", round_index, index), (device.address, 5000))
            cluster.sleep_until(ROUND_S * (round_index + 1) + 3)
            # The payload's own interface queue can overflow on a busy machine.
            sent_count = DATAGRAM_COUNT * (round_index + 1) - json.loads(run_command("ip -j -s link show payload0"))[0]["stats64"]["tx"]["dropped"]
            if len(received) + len(icmp_errors) < sent_count:
                break
        return len(received) + len(icmp_errors) < sent_count, (
            f"{len(received)} of {sent_count} datagrams arrived; {len(icmp_errors)} ICMP errors, {len(cluster.list_events())} events; "
            f"shard_undeliverable_notices_total is {count_undeliverable_notices(cluster)}")


run_main(main)
