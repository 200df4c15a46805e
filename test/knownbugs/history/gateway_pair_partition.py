"""C1, C49, K39: while two gateways cannot reach each other, their clients are stalled or refused, although every shard has a quorum.

The device's gateway is partitioned from one other gateway for 90 s, during passes of three spacecraft with three different leaders.
--control partitions it from both others, which is the larger fault.
"""
import collections

from netcluster import *


def echo_bytes(connection):
    with contextlib.suppress(OSError), connection:
        while data := connection.recv(4096):
            connection.sendall(data)


def find_device_gateway(cluster):
    """Returns the gateway that sends a1 the most WireGuard packets in 2 s."""
    rules = "".join(f"add rule ip counts c ip saddr {cluster.addresses[name]} udp sport 51820 counter; " for name in cluster.gateways)
    listing = cluster.namespaces["a1"].run_shell(f"nft 'add table ip counts; add chain ip counts c {{ type filter hook input priority 0; }}; {rules}'; sleep 2; nft list table ip counts")
    counts = [int(part.split()[0]) for part in listing.split("counter packets ")[1:]]
    return cluster.gateways[counts.index(max(counts))]


def reproduce_bug(is_control):
    with Cluster(station_count=1, spacecraft_count=3, shard_count=24) as cluster:
        cluster.start_tunnel("a1")
        origin, echoed_at, exit_codes = time.time(), {}, collections.Counter()
        cluster.apply_plan([("gs-01", name, origin, origin + 540, 2_000_000, 50_000_000) for name in cluster.spacecraft])

        def run_echo_client(name):
            listener, client = cluster.listen_tcp(name, 9000), cluster.namespaces["a1"].create_socket()
            start_thread(lambda: [start_thread(echo_bytes, listener.accept()[0]) for _ in range(1000)])
            client.connect((cluster.payload_addresses[name, "alpha"], 9000))
            for _ in range(3000):
                client.sendall(b"x")
                client.recv(1)
                echoed_at[name] = time.time()
                time.sleep(0.1)

        for name in cluster.spacecraft:
            start_thread(run_echo_client, name)
        if not wait_until(lambda: len(echoed_at) == 3, 15):
            raise SetupError("no echo after 15 s")
        time.sleep(3)
        gateway = find_device_gateway(cluster)
        peers = [name for name in cluster.gateways if name != gateway][0 if is_control else 1:]
        cluster.partition_node(gateway, peers)
        partitioned_at = time.time()
        for index in range(200):
            if time.time() > partitioned_at + 90:
                break
            code, _, errors = cluster.run_command("a1", "send", f"{cluster.spacecraft[index % 3]}:9000", data=b"x")
            exit_codes[f"{code} {errors[9:27]}".strip()] += 1
            time.sleep(0.5)
        stalls = {name: round(time.time() - at) for name, at in echoed_at.items() if time.time() - at > 15}
        health = [cluster.call_api("a1", "GET", "health", gateway=name)[0] for name in cluster.gateways]
        problems = [problem["code"] for problem in cluster.call_api("operator", "GET", "status", gateway=gateway)[1].get("problems", [])]
        return stalls or exit_codes.total() - exit_codes["0"] > 2, (f"{gateway} cut from {peers}: connections still stalled after (s) {stalls}; exit codes of send {dict(exit_codes)}; "
                                                                   f"health {health}; its problems {problems}")


run_reproduction(reproduce_bug)
