"""In a gap, a kernel sends 200 UDP datagrams of 3,000 bytes to a port that has a `--priority expedited` rule. A perfect pass follows.

Expected: each datagram is delivered, or reported as refused or expired. No fault is injected.
--control: the port has no rule.
"""
from harness import *

DATAGRAM_COUNT = 200


def main():
    with Cluster([("gs-01", "sat-001", 0, 2, 2_000_000, 50_000_000), ("gs-01", "sat-001", 12, 600, 2_000_000, 50_000_000)]) as cluster:
        if not IS_CONTROL:
            cluster.run_json("fleet", "customer", "rule", "demo", "5000", "--priority", os.environ.get("PRIORITY", "expedited"), is_operator=True)
        receiver, received = socket.socket(type=socket.SOCK_DGRAM), []
        receiver.bind((PAYLOAD_ADDRESS, 5000))
        start_thread(lambda: [received.append(receiver.recv(1 << 16)) for _ in range(2 * DATAGRAM_COUNT)])
        device = cluster.start_tun_device()
        sender = device.create_socket(socket.SOCK_DGRAM)
        cluster.sleep_until(5)
        for index in range(DATAGRAM_COUNT):
            sender.sendto(struct.pack(">I", index) + os.urandom(2996), (PAYLOAD_ADDRESS, 5000))
            time.sleep(0.01)
        cluster.sleep_until(25)
        reported_count = sum(event.get("count", 1) for event in cluster.list_events() if event["kind"] in ("refused", "datagram_expired"))
        print(run_command("nstat -asz IpReasmReqds IpReasmOKs IpReasmFails"), cluster.run_passvpn("queue", "list").stdout.decode())
        return len(received) + reported_count < DATAGRAM_COUNT, f"{len(received)} of {DATAGRAM_COUNT} datagrams were delivered, and {reported_count} reported"


run_main(main)
