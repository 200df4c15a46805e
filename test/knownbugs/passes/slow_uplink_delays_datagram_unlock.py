"""On a spacecraft without a counter, a datagram waits seconds for an idle 50 Mbit/s downlink while a 2,400 bit/s uplink is saturated.

--control configures a counter. --stream-only omits the uplink's datagrams.
"""
from mixedcluster import *


def reproduce_bug(is_control):
    with create_cluster(has_counter=is_control) as cluster:
        cluster.start_tunnel("a1")
        device, payload = listen_udp(cluster, "a1", 9000), listen_udp(cluster, "sat-001", 9001)
        RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        end_pass(cluster)
        cluster.plan_contacts([("gs-01", 1, 30_000, 2400, 50_000_000)])
        send_stream(cluster, os.urandom(200_000))
        for _ in range(0 if "--stream-only" in sys.argv else 100):
            device.sendto(bytes(1200), (cluster.payload_addresses["sat-001", "alpha"], 9001))
        delays_s = []
        for _ in range(3):
            time.sleep(11)
            sent_at = time.time()
            payload.sendto(bytes(1200), (cluster.get_device_address("a1"), 9000))
            require_result(wait_until(lambda: read_packets(device), 30, 0.02), "a datagram did not arrive within 30 s")
            delays_s.append(round(time.time() - sent_at, 2))
        # The first delay includes the start of the pass.
        return max(delays_s[1:]) > 3, f"the delays were {delays_s} s"


run_reproduction(reproduce_bug)
