"""Each download whose TCP client does not read holds over 100 kB on its gateway, without any budget.

One engineer opens 8,000 connections, a quarter of one spacecraft's limit, and requests 90 kB on each. --control reads the replies.
"""
import contextlib
import socket
import time

from harness import IS_CONTROL, log_message, run_script

CONNECTION_COUNT, REPLY_BYTES, SIZED_MEMORY_MIB = 8000, 90_000, 512


def test_memory(cluster):
    cluster.start_cluster([("gs-01", "sat-001", 0, 420, 2_000_000, 50_000_000)])
    device, address, connections = cluster.connect_tunnel(cluster.engineer_profile), cluster.get_payload_address("demo", "sat-001"), []
    for index in range(CONNECTION_COUNT):
        connection = device.create_socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 200_000 if IS_CONTROL else 4096)
        connection.settimeout(30)
        connection.connect((address, 80))
        connection.sendall(f"GET /imagery/a?size={REPLY_BYTES} HTTP/1.0\r\n\r\n".encode())
        connection.shutdown(socket.SHUT_WR)
        connection.setblocking(False)
        connections.append(connection)
        if IS_CONTROL and index >= 200:
            with contextlib.suppress(BlockingIOError):
                connections[index - 200].recv(2 * REPLY_BYTES)
        time.sleep(max(cluster.start_time + index * 0.016 - time.time(), 0))
        if index % 2000 == 1999:
            log_message(index + 1, "connections; resident MiB:", [cluster.get_usage(name)["rss_mib"] for name in cluster.list_gateways()])
    time.sleep(10)
    peak_mib = max(cluster.get_usage(name)["peak_mib"] for name in cluster.list_gateways())
    return peak_mib > SIZED_MEMORY_MIB, f"with {CONNECTION_COUNT} downloads, a gateway's peak resident memory is {peak_mib} MiB"


run_script(test_memory)
