"""Commands must reach gateways that have host names while the client's second name server answers (B6, K39, O1).

Trigger: the first of two name servers in the client's resolv.conf is down. The resolver then takes its default timeout of 5 s.
The control lists the working one first.
"""
from netcluster import *

HOSTS = {f"gateway-{index}": f"gateway-{index}.example.test" for index in (1, 2, 3)}


def prepare_dns(cluster):
    start_dns_server(cluster, {host: [cluster.addresses[name]] for name, host in HOSTS.items()})
    cluster.core.run_shell("ip address add 192.0.2.2/24 dev br0; nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip daddr 192.0.2.2 drop'")
    for name in [*cluster.namespaces, "operator"]:
        cluster.set_resolver(name, "nameserver 192.0.2.1\nnameserver 192.0.2.2\n")


def run(is_control):
    with Cluster(station_count=1, hosts=HOSTS, before_start=prepare_dns) as cluster:
        for account in () if is_control else ("a1", "operator"):
            cluster.set_resolver(account, "nameserver 192.0.2.2\nnameserver 192.0.2.1\n")
        reference = [sys.executable, "-c", f"import socket; socket.create_connection(('{HOSTS['gateway-1']}', 7443))"]
        if cluster.namespaces["a1"].start_process(cluster.wrappers["a1"] + reference).wait(60):
            raise SetupError("another program cannot connect to the gateway's host name either")
        results = {"send": cluster.run_command("a1", "send", "sat-001:7000", data=b"command"), "status": cluster.run_command("operator", "status")}
        return any(code for code, _, _ in results.values()), "another program connects; " + "; ".join(
            f"{name} exits {code}: {' '.join(errors.split())[:100]}" for name, (code, _, errors) in results.items())


run_reproduction(run)
