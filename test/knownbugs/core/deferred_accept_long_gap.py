"""B1, B5: with no fault, a connection without bytes to a TCP_DEFER_ACCEPT listener fails after 15 minutes, although the payload answers each probe.

The request is saved in a gap of 940 s. It takes 16 minutes. --control leaves out TCP_DEFER_ACCEPT.
"""
from netcluster import *


def reproduce_bug(is_control):
    with Cluster(station_count=1) as cluster:
        server = RecordingServer(cluster, "sat-001", 80, b"ok")
        if not is_control:
            server.listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 30)
        origin = plan_passes(cluster, [(0, 8), (948, 1200)])
        sleep_until(origin + 4)
        stream_id = cluster.call_api("a1", "POST", "streams", {"target": "sat-001", "port": 80})[1]["stream_id"]
        sleep_until(origin + 10)
        status, result = cluster.call_api("a1", "PUT", f"streams/{stream_id}/data", b"request")
        if status != 200:
            raise SetupError(f"PUT data: {status} {result}")
        sleep_until(origin + 960)
        stream = get_stream(cluster, stream_id)
        return stream["state"] != "delivered", f"state {stream['state']}, reason {stream.get('reason')}; the server got {[entry['data'] for entry in server.connections]}"


run_reproduction(reproduce_bug)
