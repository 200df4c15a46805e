"""`route explain` says why a spacecraft is or is not reachable (O35), and `passes` gives the free uplink volume.

Trigger: the planned pass has no downlink. The spacecraft is healthy, and receives a command in it.
"""
from linkcluster import *


def check_promise(is_control):
    with Cluster([("gs-01", "sat-001", 0, 5, 2000000, 50000000), ("gs-01", "sat-001", 8, 200, 2000000, 50000000 if is_control else 0),
                  ("gs-01", "sat-001", 3000, 3300, 2000000, 50000000)]) as cluster:
        cluster.sleep_until(14)
        explanation = json.loads(cluster.run_command("route", "explain", "sat-001", "--json")[1])
        current = json.loads(cluster.run_command("passes", "--json")[1])["passes"][0]
        cluster.send_stream(build_request(1, 1000))
        time.sleep(2)
        if cluster.sink.count_bytes(1) != 1000:
            raise SetupError("the command was not delivered")
        return "link key" in explanation["explanation"] or current["free_uplink_bytes"] == 0, (
            f"a command arrives within 2 s; {explanation['cause']}: {explanation['explanation']}; "
            f"free_uplink_bytes {current['free_uplink_bytes']} of {current['uplink_bytes']}; silent_stations {current.get('silent_stations')}")


run_script(check_promise)
