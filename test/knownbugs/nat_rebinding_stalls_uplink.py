"""A station with a round trip of RTT_S passes a relay whose UDP source port changes every 8 s.

An unstaged upload must deliver 9.3 MB in 40 s at 2 Mbit/s. --control keeps the port.
"""
import contextlib
import itertools
import os
import queue
import socket
import time

from harness.cluster import Cluster, edit_config, restart_node
from harness.network import RecordingServer
from harness.passes import start_pass
from harness.script import run_reproduction, sleep_until, start_thread
from harness.streams import send_stream

RTT_S = 1.4


class NodeRelay:
    def __init__(self, cluster, name, port):
        self.cluster, self.delay_s, self.target, self.packets, self.accept_count = cluster, RTT_S / 2, (cluster.addresses[name], 7400), queue.Queue(), 0
        self.listener, self.inside = cluster.core.create_socket(), cluster.core.create_socket(socket.SOCK_DGRAM)
        self.listener.bind(("192.0.2.1", port)), self.listener.listen(), self.inside.bind(("192.0.2.1", port))
        self.rebind_port()
        start_thread(self.relay_tcp), start_thread(self.read_inside), start_thread(self.send_packets)

    def relay_tcp(self):
        while True:
            client, server = self.listener.accept()[0], self.cluster.core.create_socket()
            if server.connect_ex(self.target):
                continue
            self.accept_count += 1
            for source, destination in (client, server), (server, client):
                chunks = queue.Queue()
                start_thread(self.read_chunks, source, chunks), start_thread(self.write_chunks, destination, chunks)

    def read_chunks(self, source, chunks):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                chunks.put((time.time() + self.delay_s, chunk))
        chunks.put(None)

    def write_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            while entry := chunks.get():
                sleep_until(entry[0])
                destination.sendall(entry[1])
            destination.shutdown(socket.SHUT_RDWR)

    def rebind_port(self):
        outside = self.cluster.core.create_socket(socket.SOCK_DGRAM)
        outside.bind(("192.0.2.1", 0))
        self.outside = outside
        start_thread(self.read_outside, outside)

    def read_outside(self, outside):
        while (packet := outside.recv(65536)) and outside is self.outside:
            self.packets.put((time.time() + self.delay_s, packet, False))

    def read_inside(self):
        while True:
            packet, self.dialer = self.inside.recvfrom(65536)
            self.packets.put((time.time() + self.delay_s, packet, True))

    def send_packets(self):
        while True:
            due_time, packet, is_outbound = self.packets.get()
            sleep_until(due_time)
            self.outside.sendto(packet, self.target) if is_outbound else self.inside.sendto(packet, self.dialer)


def run_load(is_control):
    with Cluster(station_count=1) as cluster:
        relays = [NodeRelay(cluster, name, 7410 + index) for index, name in enumerate(cluster.gateways)]
        edit_config(cluster, "gs-01", lambda config: config["peers"].update({name: f"192.0.2.1:{7410 + index}" for index, name in enumerate(cluster.gateways)}))
        cluster.partition_node("gs-01", cluster.gateways, "out")
        restart_node(cluster, "gs-01")
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        content = os.urandom(20_000_000)
        send_stream(cluster, content, is_unstaged=True)
        time.sleep(12)
        samples, accept_count = [], sum(relay.accept_count for relay in relays)
        for second in range(41):
            samples.append(len(server.connections[0]["data"]))
            if second % 8 == 0 and not is_control:
                for relay in relays:
                    relay.rebind_port()
            time.sleep(1)
        reconnect_count = sum(relay.accept_count for relay in relays) - accept_count
        return samples[-1] - samples[0] < 9_300_000 or not content.startswith(server.connections[0]["data"]), f"{samples[-1] - samples[0]} bytes in 40 s, {reconnect_count} reconnects, kB/s: {[(later - earlier) // 1000 for earlier, later in itertools.pairwise(samples)]}"


run_reproduction(run_load)
