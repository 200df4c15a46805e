"""`connect` must carry traffic wherever it reaches a gateway's API and WireGuard port (B6, K23).

The gateways' host names have A and AAAA records. Trigger: the engineer's machine has only IPv6. The control keeps its IPv4 address.
With --no-a-records, the names have only AAAA records for this client, which shows that the tunnel works over IPv6.
"""
from netcluster import *

HOSTS = {f"gateway-{index}": f"gateway-{index}.example.test" for index in (1, 2, 3)}
RECORDS = {f"gateway-{index}.example.test": [f"192.0.2.{10 + index}", f"fd00::{10 + index}"]["--no-a-records" in sys.argv:] for index in (1, 2, 3)}


def prepare_dns(cluster):
    start_dns_server(cluster, RECORDS)
    for name in [*cluster.namespaces, "operator"]:
        cluster.set_resolver(name, "nameserver fd00::1\n")


def run(is_control):
    with Cluster(station_count=1, hosts=HOSTS, before_start=prepare_dns) as cluster:
        RecordingServer(cluster, "sat-001", 7000, b"ok")
        plan_passes(cluster, [(0, 300)])
        if not is_control:
            cluster.namespaces["a1"].run_shell("ip -4 address flush dev eth0")
        code, _, errors = cluster.run_command("a1", "send", "sat-001:7000", "--wait", data=b"command")
        if code:
            raise SetupError("send: " + errors)
        cluster.start_tunnel("a1")
        with cluster.namespaces["a1"].create_socket() as connection:
            connection.settimeout(45)
            try:
                connection.connect(("10.128.1.2", 7000))
                connection.shutdown(socket.SHUT_WR)
                result = connection.recv(10)
            except OSError as error:
                result = error
        return result != b"ok", f"send --wait works; through the tunnel: {result!r}; connect's last line: {cluster.read_log('a1').splitlines()[-1]}"


run_reproduction(run)
