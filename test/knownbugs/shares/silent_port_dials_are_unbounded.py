"""stress-13: 20,000 streams to one port that drops its SYNs must take under 400 MiB on the spacecraft, also while a stream to another port waits behind them.

--control omits the stream to the other port.
"""
from concurrent.futures import ThreadPoolExecutor

from netcluster import *

STREAM_COUNT, MAX_MEMORY_MIB, SILENT_PORT = 20000, 400, 9001


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        cluster.start_tunnel("a1")
        server = RecordingServer(cluster, "sat-001", 9000)
        start_pass(cluster)
        end_pass(cluster)
        cluster.drop_packets("sat-001", f"ip saddr 10.144.0.0/15 tcp dport {SILENT_PORT}")

        def open_stream(index):
            with cluster.namespaces["a1"].create_socket() as connection:
                connection.settimeout(10)
                connection.bind(("", 10000 + index))
                return connection.connect_ex((cluster.payload_addresses["sat-001", "alpha"], SILENT_PORT)) == 0

        with ThreadPoolExecutor(32) as executor:
            accepted_count = sum(executor.map(open_stream, range(STREAM_COUNT)))
        require_result(accepted_count > STREAM_COUNT * 0.9, f"only {accepted_count} connections were accepted")
        if not is_control:
            send_stream(cluster, b"command")
        origin = plan_passes(cluster, [(0, 3000)], 20_000_000)
        time.sleep(60)
        with open(f"/proc/{cluster.processes['sat-001'].pid}/status") as status:
            peak_mib = next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) >> 10
        delays_s = [round(entry["accepted_at"] - origin) for entry in server.connections]
        return peak_mib > MAX_MEMORY_MIB or not (is_control or delays_s), f"{accepted_count} streams gave the spacecraft a peak of {peak_mib} MiB; the other port accepted after {delays_s} s"


run_reproduction(reproduce_bug)
