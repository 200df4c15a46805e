"""A gateway that is rebuilt onto a slow disk pulls the same payloads repeatedly, and queues them all in memory.

24 shards (the default) hold 12 MiB each. gateway-3 starts on an empty disk on which each fsync takes 0.7 s (about 2.7 MiB/s; needs strace).
Expected: it is rebuilt within 270 s; writing the backlog once takes 107 s. --control puts the same bytes into four shards.
"""
import os
import shutil
import time

from harness import log_message, require_result, run_script

SHARD_COUNT, SHARD_MIB = 24, 12


def run_scenario(environment, is_control):
    require_result(shutil.which("strace"), "strace is not installed")
    spacecraft = [f"sat-{number:03}" for number in range(1, SHARD_COUNT + 1)]
    environment.start_deployment(3, shard_count=SHARD_COUNT, spacecraft=[{"name": name, "customers": ["acme"]} for name in spacecraft])
    environment.wait_until_replicated()
    environment.stop_node("gateway-3")
    node = environment.nodes["gateway-3"]
    shutil.rmtree(node["data_dir"])
    data = os.urandom(SHARD_MIB << 20)
    for index in range(SHARD_COUNT):
        status, body = environment.engineer.send_stream("gateway-1", spacecraft[index % 4 if is_control else index], 7, data, 60)
        require_result(status == 200, f"upload failed: {body}")
    time.sleep(12)
    node["command"] = ["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:delay_exit=700000"] + node["command"]
    environment.start_node("gateway-3")
    start_time = time.monotonic()
    for _ in range(27):
        time.sleep(10)
        is_rebuilt = environment.run_command("cluster", "safe-to-stop", "gateway-1", "--profile", environment.operator.profile_path).returncode == 0
        summary = (f"after {time.monotonic() - start_time:.0f} s, gateway-3 has {environment.get_resident_mib('gateway-3')} MiB resident, and holds "
                   f"{environment.count_log_mib('gateway-3')} MiB for a backlog of {SHARD_COUNT * SHARD_MIB} MiB; rebuilt: {is_rebuilt}")
        log_message(summary)
        if is_rebuilt:
            break
    return not is_rebuilt, summary


run_script(run_scenario)
