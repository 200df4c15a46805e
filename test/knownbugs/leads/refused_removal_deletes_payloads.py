"""O15: `fleet spacecraft remove` without --force is refused with the payloads already removed, if traffic is saved during the command.

Each spacecraft is one attempt: an engineer's tunnel sends a datagram some milliseconds after the removal has started. --control sends it 0.3 s before it.
"""
from netcluster import *

ATTEMPT_COUNT = 60


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        cluster.start_tunnel("a1")
        for index in range(ATTEMPT_COUNT):
            name = f"old-{index}"
            require_command(cluster, "operator", "cluster", "add-spacecraft", name, "--customer", "alpha")
            time.sleep(0.2)
            list_payloads = lambda: [payload for payload in require_api(cluster, "operator", "GET", "fleet")["payloads"] if payload["spacecraft"] == name]
            address, operator = (list_payloads()[0]["address"], 7000), cluster.connect_api("gateway-2", 30)
            with cluster.namespaces["a1"].create_socket(socket.SOCK_DGRAM) as sender:
                if is_control:
                    sender.sendto(b"datagram", address)
                    time.sleep(0.3)
                operator.request("DELETE", "/v1/fleet/spacecraft/" + name, None, {"Authorization": "Bearer " + cluster.profiles["operator"]["token"]})
                if not is_control:
                    time.sleep(index % 20 * 0.0003)
                    sender.sendto(b"datagram", address)
            response = operator.getresponse()
            body = json.loads(response.read())
            if response.status != 200 and not list_payloads():
                return True, f"attempt {index + 1}: the removal returned {response.status} {body}, but the spacecraft's payload is removed"
        return False, f"in {ATTEMPT_COUNT} attempts, no refused removal changed the registry"


run_reproduction(reproduce_bug)
