"""A station must refuse a removed gateway (S14: "removed nodes' names are refused").

Trigger: the removed gateway keeps running, and its lease is the one that the deployment directory issued.
The control waits until the gateway has renewed its lease.
"""
from deployment import *


def run(d):
    d.start_cluster(gateway_count=4, certificate_lifetime_s=45 if IS_CONTROL else 2592000)
    time.sleep(18 if IS_CONTROL else 0)
    d.run_command("cluster", "remove-gateway", "gateway-4", timeout_s=180)
    d.stop_processes("gs-1", signal_number=signal.SIGTERM)
    d.start_node("gs-1")
    time.sleep(8)
    list_connections = lambda: {line.split()[2] for line in subprocess.run(["ss", "-Htnp", "state", "established", "dst", "127.0.0.14:7400"], capture_output=True, text=True, check=False).stdout.splitlines()
                                if "pid=%d," % d.processes["gs-1"].pid in line}
    first = list_connections()
    time.sleep(5)
    lasting = first & list_connections()
    return bool(lasting), "the restarted station keeps %d connections to the removed gateway, whose status has %s" % (
        len(lasting), d.call_api("GET", "/v1/status", host="127.0.0.14")[1].get("stations"))


run_scenario(run)
