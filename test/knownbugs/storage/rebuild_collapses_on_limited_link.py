"""The rebuild of an empty gateway does not finish if its link is limited and many shards have a backlog.

24 shards (the default) hold 12 MiB each. gateway-3 is behind a lossless link of 50 Mbit/s, and starts on an empty disk.
Expected: it is rebuilt within 4 times the transfer time of the backlog. --control puts the same bytes into one shard.
Options: --rate-mbps N, --shard-mib N, --keep-disk (a plain restart after 15 s). Needs root. It runs in two anonymous network namespaces.
"""
import argparse
import os
import shutil
import subprocess
import sys
import time

from harness import log_message, require_result, run_script, wait_until

parser = argparse.ArgumentParser()
parser.add_argument("--rate-mbps", type=int, default=50)
parser.add_argument("--shard-mib", type=int, default=12)
parser.add_argument("--keep-disk", action="store_true")
parser.add_argument("--control", action="store_true")
parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
options = parser.parse_args()
SHARD_COUNT = 24


def run_checked(command):
    result = subprocess.run(command.split(), capture_output=True, text=True, check=False)
    require_result(result.returncode == 0, f"{command}: {result.stderr}")
    return result.stdout


def count_sent_mib():
    with open("/proc/self/net/dev") as file:
        return int(next(line for line in file if "near:" in line).split(":")[1].split()[8]) >> 20


def run_scenario(environment, is_control):
    holder = subprocess.Popen(["unshare", "--net", "sleep", "1800"])
    environment.children.append(holder)
    require_result(wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5), "no second namespace")
    enter = f"nsenter --net=/proc/{holder.pid}/ns/net "
    run_checked(f"ip link add near type veth peer name far netns {holder.pid}")
    for prefix, device, address in (("", "near", "192.0.2.1"), (enter, "far", "192.0.2.2")):
        for command in ("ip link set lo up", f"ip address add {address}/24 dev {device}", f"ip link set {device} up",
                        f"tc qdisc add dev {device} root tbf rate {options.rate_mbps}mbit burst 128k latency 100ms"):
            run_checked(prefix + command)
    hosts = {"gateway-1": "192.0.2.1", "gateway-2": "192.0.2.1", "gateway-3": "192.0.2.2"}
    gateways = [{"name": name, "host": host, "node_address": f"{host}:740{name[-1]}", "api_address": f"{host}:744{name[-1]}",
                 "wireguard_address": f"{host}:5182{name[-1]}"} for name, host in hosts.items()]
    spacecraft = [f"sat-{number:03}" for number in range(1, SHARD_COUNT + 1)]
    environment.start_deployment(3, {"gateway-3": enter.split()}, gateways=gateways, shard_count=SHARD_COUNT,
                                 spacecraft=[{"name": name, "customers": ["acme"]} for name in spacecraft])
    environment.wait_until_replicated()
    environment.stop_node("gateway-3")
    if not options.keep_disk:
        shutil.rmtree(environment.nodes["gateway-3"]["data_dir"])
        os.mkdir(environment.nodes["gateway-3"]["data_dir"])
    data = os.urandom(options.shard_mib << 20)
    for name in spacecraft:
        status, body = environment.engineer.send_stream("gateway-1", spacecraft[0] if is_control else name, 7, data, 60)
        require_result(status == 200, f"upload failed: {body}")
    time.sleep(12)
    backlog_mib = SHARD_COUNT * options.shard_mib
    transfer_s = (backlog_mib << 23) / options.rate_mbps / 1e6
    environment.start_node("gateway-3")
    start_time = time.monotonic()

    def describe_progress():
        groups = environment.get_status("gateway-3").get("groups") or []
        return (f"after {time.monotonic() - start_time:.0f} s, {sum(row.get('local_state') in ('follower', 'leader') for row in groups[1:])} of {SHARD_COUNT} shards are rebuilt; "
                f"the link carried {count_sent_mib()} MiB for a backlog of {backlog_mib} MiB ({transfer_s:.0f} s), and gateway-3 holds {environment.count_log_mib('gateway-3')} MiB")

    def is_rebuilt():
        log_message(describe_progress())
        return environment.run_command("cluster", "safe-to-stop", "gateway-1", "--profile", environment.operator.profile_path).returncode == 0

    return not wait_until(is_rebuilt, max(4 * transfer_s, 60), 10), describe_progress()


if not options.in_namespace:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
run_script(run_scenario)
