"""C15: a gateway without quorum that crashes just after a refusal loses its `refused` event.

In each of up to 5 rounds, 60 opens reach a partitioned gateway 2 ms apart, and it is killed at the 30th refusal. --control kills it 2 s after the last.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        refused_ports = []

        def open_stream(api_client, port, kill_count):
            with contextlib.suppress(OSError, http.client.HTTPException):
                api_client.write_request("POST", "streams", {"target": "sat-001", "port": port})
                if api_client.read_response()[0] == 507:
                    refused_ports.append(port)
                    if len(refused_ports) >= kill_count and not is_control:
                        cluster.signal_node("gateway-3", signal.SIGKILL)

        for round_index in range(5):
            heal_partition = cluster.partition_node("gateway-3", ["gateway-1", "gateway-2"])
            time.sleep(3)
            threads, kill_count = [], len(refused_ports) + 30
            for index, api_client in enumerate([ApiClient(cluster, gateway="gateway-3") for _ in range(60)]):
                threads.append(start_thread(open_stream, api_client, 1000 + 100 * round_index + index, kill_count))
                time.sleep(0.002)
            for thread in threads:
                thread.join()
            require_result(len(refused_ports) >= kill_count, "fewer than 30 opens were refused")
            time.sleep(2)
            restart_node(cluster, "gateway-3")
            heal_partition()
            list_ports = lambda: [event["port"] for event in cluster.list_events("a1") if event["kind"] == "refused" for _ in range(event["count"])]
            if not wait_until(lambda: set(refused_ports) <= set(list_ports()), 15, 1):
                break
        ports = list_ports()
        lost_count, doubled_count = len(set(refused_ports) - set(ports)), len(ports) - len(set(ports))
        return lost_count or doubled_count, f"after {round_index + 1} crashes, {lost_count} of {len(refused_ports)} refusals have no event, and {doubled_count} have two"


run_reproduction(reproduce_bug)
