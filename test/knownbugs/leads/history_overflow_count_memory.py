"""C45, C53: one inverted bit in the `overflow` count of a page of history-1 makes the gateway allocate memory in proportion to that count.

Bit 24 is inverted, which bounds the test; each higher bit doubles the memory. --control changes no bit.
"""
import os
import struct
import time

from diskcluster import Sink, require_result, run_script, wait_until

PAGE_BYTES, LIMIT_MIB = 4096, 512


def run_scenario(environment, is_control):
    sink = Sink()
    environment.start_local_cluster([("gs-01", "sat-001", 0, 7200, 20_000_000, 50_000_000)], forwards=[f"sat-001:9000=127.0.0.1:{sink.port}"])
    send_batch = lambda: [environment.engineer.send_stream("gateway-2", "sat-001", 9000, b"command", 5) for _ in range(400)]
    send_batch()
    path = os.path.join(environment.nodes["gateway-3"]["data_dir"], "history-1")
    require_result(wait_until(lambda: os.path.exists(path), 60), "nothing was archived")
    time.sleep(22)
    initial_mib = environment.get_resident_mib("gateway-3")
    with open(path, "r+b") as file:
        data = file.read()
        _, root = max((struct.unpack_from("<Q", data, meta + 64)[0], struct.unpack_from("<Q", data, meta + 32)[0]) for meta in (0, PAGE_BYTES))
        file.seek(root * PAGE_BYTES + 15)
        file.write(b"\0" if is_control else b"\1")
    send_batch()
    wait_until(lambda: environment.get_resident_mib("gateway-3") > 2 * LIMIT_MIB, 50)
    peak_mib = next(int(line.split()[1]) >> 10 for line in open(f"/proc/{environment.nodes['gateway-3']['pid']}/status") if line.startswith("VmHWM"))
    return peak_mib > LIMIT_MIB, (f"resident memory rose from {initial_mib} to {peak_mib} MiB; history-1 has {os.path.getsize(path) >> 20} MiB; "
                                  f"index rebuilt: {'rebuilding the history' in environment.read_log('gateway-3')}")


run_script(run_scenario)
