"""A payload's TCP port scan of an engineer's device keeps a gateway's cores busy long after the scan.

The payload connects once to each of PORT_COUNT closed ports, while the device is offline; the device then connects.
The gateways run on GATEWAY_CORES (default: all).
--control makes the same connections to one closed port.
"""
import os
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, ApiClient, log_message, run_script

PORT_COUNT, MAX_IDLE_CORES = int(os.environ.get("PORT_COUNT", "20000")), 1.5


def test_overload(cluster):
    cluster.start_cluster([("gs-01", "sat-001", 0, 420, 2_000_000, 50_000_000)], customers=["acme"])
    gateways = cluster.list_gateways()
    for name in gateways if "GATEWAY_CORES" in os.environ else []:
        subprocess.run(["taskset", "-a", "-p", "-c", os.environ["GATEWAY_CORES"], str(cluster.nodes[name]["pid"])], check=True, capture_output=True)
    payload, = cluster.attach_kernel_payloads("sat-001", [cluster.get_payload_address("acme", "sat-001")])
    profile, demo = cluster.create_profile("acme-engineer"), ApiClient(cluster.engineer_profile)
    device_address = ApiClient(profile).profile["device_address"]

    def probe_port(index):
        with payload.create_socket() as connection:
            connection.settimeout(10)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            if connection.connect_ex((device_address, 1000 if IS_CONTROL else 1000 + index)) != 0:
                return False
            connection.send(b"x")
            time.sleep(0.02)
            return True

    with ThreadPoolExecutor(48) as executor:
        accepted_count = sum(executor.map(probe_port, range(PORT_COUNT)))
    log_message(accepted_count, "connections were accepted on board")
    time.sleep(3)
    cluster.connect_tunnel(profile)
    for _ in range(4):
        before_s, started_at, delays_s = sum(cluster.get_usage(name)["cpu_s"] for name in gateways), time.monotonic(), []
        while (sent_at := time.monotonic()) < started_at + 10:
            demo.send_stream("sat-001", 7, b"x")
            delays_s.append(time.monotonic() - sent_at)
            time.sleep(0.2)
        core_count = (sum(cluster.get_usage(name)["cpu_s"] for name in gateways) - before_s) / (time.monotonic() - started_at)
        peak_mib = max(cluster.get_usage(name)["peak_mib"] for name in gateways)
        log_message(f"{core_count:.1f} cores, {peak_mib} MiB; demo's slowest save took {max(delays_s):.2f} s")
    if directory := os.environ.get("KEEP_LOGS"):
        os.makedirs(directory, exist_ok=True)
        with open(os.path.join(directory, "cpu.pprof"), "wb") as file:
            file.write(cluster.get_profile(max(gateways, key=lambda name: cluster.get_usage(name)["cpu_s"]), "profile?seconds=4"))
    return core_count > MAX_IDLE_CORES, f"40 s after the device came online to {accepted_count} waiting connections, the gateways use {core_count:.1f} cores; the peak is {peak_mib} MiB"


run_script(test_overload)
