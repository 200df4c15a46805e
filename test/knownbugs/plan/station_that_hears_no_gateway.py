"""A one-way partition of a station shows in `status` and `route explain` (O33, O35), and an overlapping station carries the traffic.

Trigger: gs-01 receives nothing from the gateways, which still hear it (`is_inbound_blocked`, the benchmark's `partition_in`).
The control blocks both directions. With --nftables, packets are dropped by a firewall rule in a private network namespace (needs root).
"""
import re

from linkcluster import *

IS_NFTABLES = "--nftables" in sys.argv


def drop_packets(cluster, is_two_way):
    """Drops what the gateways' node ports send to any socket of gs-01, also one that it opens later."""
    def list_ports(name):
        lines = subprocess.run(["ss", "-Htuanp"], capture_output=True, text=True, check=False).stdout.splitlines()
        return {line.split()[4].rsplit(":", 1)[1] for line in lines if f"pid={cluster.nodes[name]['pid']}," in line}

    node_ports = ",".join(set(re.findall(r'"node_address":\s*"[^"]*:(\d+)"', open(cluster.data_directory + "/launcher.json").read())))
    other_ports = ",".join(set().union(*[list_ports(name) for name in cluster.nodes if name != "gs-01"]))
    rules = [f"th sport {{ {node_ports} }} th dport != {{ {other_ports} }}"] + [f"th dport {{ {node_ports} }} th sport != {{ {other_ports} }}"] * is_two_way
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table ip partition {\nchain input {\ntype filter hook input priority 0;\n"
                   + "".join(f"meta l4proto {{ tcp, udp }} {rule} drop\n" for rule in rules) + "}\n}\n")


def check_promise(is_control):
    contacts = [("gs-01", "sat-001", 0, 50, 2000000, 50000000), ("gs-02", "sat-001", 2, 50, 2000000, 50000000), ("gs-01", "sat-002", 0, 50, 2000000, 50000000)]
    with Cluster(contacts) as cluster:
        cluster.sleep_until(5)
        if IS_NFTABLES:
            drop_packets(cluster, is_control)
        else:
            cluster.partition_node("gs-01", True, is_control)
        cluster.sleep_until(8)
        stream_id = cluster.send_stream(build_request(1, 1000, 1000))
        detected_at = delivered_at = None
        while cluster.get_time() < 46 and not (detected_at and delivered_at):
            time.sleep(1)
            problems = [problem["code"] for problem in cluster.call_api("GET", "/v1/status", role="operator")[1]["problems"] if "gs-01" in problem["message"]]
            detected_at = detected_at or problems and round(cluster.get_time()) or None
            delivered_at = delivered_at or cluster.get_stream(stream_id)["state"] == "delivered" and round(cluster.get_time()) or None
        print(cluster.run_command("route", "list")[1], cluster.run_command("passes")[1], sep="")
        cause = json.loads(cluster.run_command("route", "explain", "sat-002", "--json")[1])["cause"]
        return not detected_at or not delivered_at or cause == "in_contact", (
            f"partition at 5 s; status names gs-01 at {detected_at} s; cause for its spacecraft: {cause}; "
            f"a command saved at 8 s for a spacecraft that gs-02 also has: {cluster.sink.count_bytes(1)} bytes arrived, `delivered` at {delivered_at} s")


if IS_NFTABLES:
    if not os.environ.get("IS_IN_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IS_IN_NAMESPACE="1"))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
run_script(check_promise)
