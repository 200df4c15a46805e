"""S7, O11: an invitation that is used after a rotation of the WireGuard key gives a profile with the revoked key. --control leaves out the rotation."""
from netcluster import *


def supervise_gateways(cluster):
    for _ in range(3000):
        for name in cluster.gateways:
            if cluster.commands and cluster.processes[name].poll() is not None:
                cluster.start_node(name)
        time.sleep(0.1)


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        start_thread(supervise_gateways, cluster)
        require_command(cluster, "operator", "fleet", "device", "invite", "tablet", "a1", "invitation.json")
        for flags in () if is_control else ((), ("--finish",)):
            require_command(cluster, "operator", "cluster", "rotate-wireguard-key", *flags)
            require_command(cluster, "operator", "cluster", "install-keys", timeout_s=120)
        require_command(cluster, "operator", "join", "invitation.json", "tablet.json")
        load_profile(cluster, "tablet", cluster.directory + "/tablet.json")
        configuration = require_command(cluster, "tablet", "profile", "wireguard").decode()
        require_command(cluster, "a1", "profile", "refresh")
        current_key = json.load(open(cluster.profile_paths["a1"]))["gateway_public_key"]
        return current_key not in configuration, f"join exited 0; the new device's wg-quick file has the gateways' current key: {current_key in configuration}"


run_reproduction(reproduce_bug)
