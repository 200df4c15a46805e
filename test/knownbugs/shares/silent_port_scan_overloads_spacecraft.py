"""stress-13: connections to 20,000 ports of a payload that drops their SYNs must take under 400 MiB on the spacecraft. With --control the ports refuse."""
from concurrent.futures import ThreadPoolExecutor

from netcluster import *

PORT_COUNT, MAX_MEMORY_MIB = 20000, 400


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        cluster.start_tunnel("a1")
        start_pass(cluster)
        end_pass(cluster)
        if not is_control:
            cluster.drop_packets("sat-001", "ip saddr 10.144.0.0/15")

        def probe_port(index):
            with cluster.namespaces["a1"].create_socket() as connection:
                connection.settimeout(10)
                return connection.connect_ex((cluster.payload_addresses["sat-001", "alpha"], 10000 + index)) == 0

        with ThreadPoolExecutor(32) as executor:
            accepted_count = sum(executor.map(probe_port, range(PORT_COUNT)))
        require_result(accepted_count > PORT_COUNT * 0.9, f"only {accepted_count} connections were accepted")
        plan_passes(cluster, [(0, 3000)], 20_000_000)
        time.sleep(60)
        with open(f"/proc/{cluster.processes['sat-001'].pid}/status") as status:
            peak_mib = next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) >> 10
        return peak_mib > MAX_MEMORY_MIB, f"{accepted_count} streams gave the spacecraft a peak of {peak_mib} MiB"


run_reproduction(reproduce_bug)
