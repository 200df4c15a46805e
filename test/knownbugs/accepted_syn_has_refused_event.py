#!/usr/bin/env python3
"""A SYN reaches a gateway that has just been partitioned. The device's next owner accepts its repeat, and the first gateway then records a refusal.

The control heals each partition after 2 s, before that refusal.
"""
import socket
import time

from harness.cluster import Cluster
from harness.network import RecordingServer
from harness.passes import start_pass
from harness.script import run_reproduction, start_thread


def send_command(cluster, errors):
    with cluster.namespaces["a1"].create_socket() as connection:
        try:
            connection.connect((cluster.payload_addresses["sat-001", "alpha"], 9000))
            connection.sendall(b"command")
            connection.shutdown(socket.SHUT_WR)
            connection.recv(1)
        except OSError as error:
            errors.append(error)


def reproduce_bug(is_control):
    with Cluster() as cluster:
        server, errors, command_count = RecordingServer(cluster, "sat-001", 9000), [], 0
        cluster.start_tunnel("a1")
        start_pass(cluster)
        for gateway in cluster.gateways:  # One of them owns the device.
            send_command(cluster, errors)
            heal_partition = cluster.partition_node(gateway, [peer for peer in cluster.gateways if peer != gateway])
            threads = [start_thread(send_command, cluster, errors) for _ in range(5)]
            time.sleep(2 if is_control else 8)
            heal_partition()
            for thread in threads:
                thread.join(30)
            command_count += 1 + len(threads)
            time.sleep(4)
        events = cluster.call_api("a1", "GET", "events?limit=1000")[1]["events"]
        refusal_count = sum(event["count"] for event in events if event["kind"] == "refused")
        delivered_count = sum(entry["data"] == b"command" and entry["end"] == "fin" for entry in server.connections)
        return refusal_count > command_count - delivered_count, f"{delivered_count} of {command_count} commands were delivered, {len(errors)} got an error, and events count {refusal_count} refusals"


run_reproduction(reproduce_bug)
