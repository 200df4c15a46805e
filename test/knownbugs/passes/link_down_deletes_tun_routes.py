"""`connect --tun` keeps running without its routes after its interface is set down and up. --control leaves the interface up."""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(gateway_count=1, station_count=1) as cluster:
        device = cluster.namespaces["a1"]
        cluster.start_tunnel("a1")
        require_result(wait_until(lambda: device.run_shell("ip route show dev passvpn0").strip(), 10), "passvpn0 has no route")
        if not is_control:
            device.run_shell("ip link set passvpn0 down; ip link set passvpn0 up")
        time.sleep(3)
        routes = device.run_shell("ip route show dev passvpn0").splitlines()
        return not routes, f"the routes of passvpn0 are {routes}"


run_reproduction(reproduce_bug)
