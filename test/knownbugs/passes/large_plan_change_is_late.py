"""P2: on a backhaul with a round trip of 1.48 s, a station keeps lock for over 2 s after a large plan change has ended its pass.

The change also adds 3,000 later contacts of that station. --control adds none.
"""
import queue
import random

from mixedcluster import *

ONE_WAY_DELAY_S = 0.74


def forward_packets(source, destination):
    pending = queue.SimpleQueue()

    def write_packets():
        while True:
            due_at, packet = pending.get()
            sleep_until(due_at)
            os.write(destination, packet)

    start_thread(write_packets)
    while packet := os.read(source, 65536):
        pending.put((time.time() + ONE_WAY_DELAY_S, packet))


def open_tap(namespace):
    with namespace.enter_namespace():
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
    tunsetiff, tap_without_header = 0x400454CA, 0x1002
    require_result(libc.ioctl(descriptor, tunsetiff, ctypes.create_string_buffer(struct.pack("16sH", b"delay0", tap_without_header), 40)) == 0, "TUNSETIFF failed")
    return descriptor


def delay_backhaul(cluster):
    """Moves the traffic between gs-01 and the gateways to a second interface with ONE_WAY_DELAY_S. The radio stays on the first."""
    station, address = cluster.namespaces["gs-01"], "192.0.2.200"
    taps = open_tap(cluster.core), open_tap(station)
    cluster.core.run_shell("ip link set delay0 master br0 up")
    # An ARP request on delay0 with the address of eth0 would redirect the radio's packets to the delayed interface.
    station.run_shell("echo 1 > /proc/sys/net/ipv4/conf/all/arp_ignore; echo 2 > /proc/sys/net/ipv4/conf/all/arp_announce")
    station.run_shell(f"ip address add {address} dev delay0; ip link set delay0 up"
                      + "".join(f"; ip route add {cluster.addresses[name]} dev delay0 src {address}" for name in cluster.gateways))
    start_thread(forward_packets, *taps)
    start_thread(forward_packets, *reversed(taps))
    restart_node(cluster, "gs-01", signal.SIGTERM)


def reproduce_bug(is_control):
    with create_cluster(station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 9000)
        count_received_bytes = lambda: sum(len(entry["data"]) for entry in server.connections)
        delay_backhaul(cluster)
        origin = cluster.plan_contacts([("gs-01", 0, 200, 2_000_000, 50_000_000), ("gs-01", 500, 900, 2_000_000, 50_000_000)])
        send_stream(cluster, bytes(20_000_000))
        wait_until(lambda: count_received_bytes() > 2_000_000, 90)
        require_result(count_received_bytes() > 2_000_000, f"the pass delivered {count_received_bytes()} bytes in 90 s, expected 2 MB")
        spans = [(0, time.time() - origin), (500, 900)] + [(1000 + 6 * index + random.random(), 1003 + 6 * index + random.random()) for index in range(0 if is_control else 3000)]
        cluster.apply_plan([("gs-01", "sat-001", origin + start, origin + end, 2_000_000, 50_000_000) for start, end in spans])
        applied_at = time.time()
        time.sleep(10)
        unlocks = [record for record in map(json.loads, open(cluster.directory + "/logs/radio.jsonl")) if record["type"] == "unlock"]
        lateness_s = parse_time(require_result(unlocks, "the station still has lock after 10 s")[-1]["time"]) - applied_at
        return lateness_s > 2, f"the station released the pass {lateness_s:.2f} s after plan apply returned"


run_reproduction(reproduce_bug)
