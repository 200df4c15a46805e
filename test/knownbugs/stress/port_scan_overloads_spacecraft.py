"""An engineer's TCP port scan of their own payload in a gap takes a whole core and about 700 MiB on the spacecraft, until the streams expire.

acme connects to 20,000 ports and closes, as `nc -z` does. The spacecraft runs on one core (SPACECRAFT_CORE).
--control makes the same connections to one closed port.
"""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, log_message, run_script

PORT_COUNT, MAX_MEMORY_MIB, MAX_CORES = 20000, 400, 0.7


def test_overload(cluster):
    cluster.start_cluster([("gs-01", "sat-001", 0, 2, 2_000_000, 50_000_000)], customers=["acme"], backhaul_delay_ms=10)
    core = os.environ.get("SPACECRAFT_CORE", str(max(os.sched_getaffinity(0))))
    subprocess.run(["taskset", "-a", "-p", "-c", core, str(cluster.nodes["sat-001"]["pid"])], check=True, capture_output=True)
    device, address = cluster.connect_tunnel(cluster.create_profile("acme-engineer")), cluster.get_payload_address("acme", "sat-001")

    def probe_port(index):
        with device.create_socket() as connection:
            connection.settimeout(10)
            return connection.connect_ex((address, 1000 if IS_CONTROL else 1000 + index)) == 0

    time.sleep(2)
    with ThreadPoolExecutor(32) as executor:
        log_message(sum(executor.map(probe_port, range(PORT_COUNT))), "connections were accepted")
    cluster.add_contact("gs-01", "sat-001", 2, 420)
    time.sleep(3)
    delays_s = []
    for _ in range(4):
        before_s, started_at = cluster.get_usage("sat-001")["cpu_s"], time.monotonic()
        while (sent_at := time.monotonic()) < started_at + 10:
            cluster.run_cli("send", "sat-001:7", "--wait", profile=cluster.engineer_profile, data=b"x")
            delays_s.append(time.monotonic() - sent_at)
            time.sleep(0.3)
        usage = cluster.get_usage("sat-001")
        core_count = (usage["cpu_s"] - before_s) / (time.monotonic() - started_at)
    return usage["peak_mib"] > MAX_MEMORY_MIB or core_count > MAX_CORES, (
        f"40 s after AOS the spacecraft uses {core_count:.2f} cores and {cluster.count_goroutines('sat-001')} goroutines, "
        f"with a peak of {usage['peak_mib']} MiB; demo's slowest command took {max(delays_s):.1f} s")


run_script(test_overload)
