"""B5: without a counter, a crash more than 10 s after the last sent datagram discards the waiting ones, if others were expiring meanwhile.

strace delays each fsync of the spacecraft, so that an expiry is being committed when the seal is built. With --control, nothing expires. Requires strace.
"""
from netcluster import *

WAITING_COUNT = 20


def reproduce_bug(is_control):
    port_rules = [{"port": 9001, "lifetime_ns": (3600 if is_control else 2) * 10**9}]
    with Cluster(station_count=1, has_counter=False, payload_port_rules=port_rules) as cluster:
        cluster.start_tunnel("a1")
        receiver, sender, address = listen_udp(cluster, "a1", 9000), cluster.namespaces["sat-001"].create_socket(socket.SOCK_DGRAM), cluster.get_device_address("a1")
        start_pass(cluster)
        sender.sendto(b"live", (address, 9000))
        require_result(wait_until(lambda: read_packets(receiver), 10), "the first datagram did not arrive within 10 s")
        sent_at = time.time()
        end_pass(cluster)
        for index in range(WAITING_COUNT):
            sender.sendto(b"telemetry %d" % index, (address, 9000))
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=500000",
                                   "-p", str(cluster.processes["sat-001"].pid)])
        cluster.clients.append(tracer)
        while time.time() < sent_at + 17:
            sender.sendto(b"position fix", (address, 9001))
            time.sleep(0.02)
        require_result(tracer.poll() is None, "strace exited")
        restart_node(cluster, "sat-001")
        start_pass(cluster)
        packets = []
        wait_until(lambda: packets.extend(read_packets(receiver)) or len(packets) == WAITING_COUNT, 6)
        return len(packets) != WAITING_COUNT, f"{len(packets)} of {WAITING_COUNT} datagrams arrived after a crash 17 s after the last sent one"


run_reproduction(reproduce_bug)
